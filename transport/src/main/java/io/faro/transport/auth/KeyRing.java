package io.faro.transport.auth;

import io.faro.core.TenantTable;
import io.faro.core.config.ConfigurationException;
import java.nio.file.Path;
import java.util.Base64;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's keys, from which every credential is derived. Immutable.
 *
 * <p>The text form has one {@code KEY_ID:KEY} line for each key. The first key issues credentials,
 * and credentials of every key are accepted.
 *
 * <p>A credential's secret is {@code HMAC-SHA256(key, "credential/ROLE/APPLICATION_ID")}, with the
 * role in upper case. For a tenant other than the default one, the label ends with {@code
 * /TENANT_ID} in decimal. Keys and secrets are written as unpadded base64url.
 */
public final class KeyRing {
  private static final Pattern LINE = Pattern.compile("([\\w-]{1,32}):([\\w-]{43})");
  private static final int KEY_BYTES = 32;

  private final Map<String, byte[]> keysById;

  private KeyRing(Map<String, byte[]> keysById) {
    this.keysById = keysById;
  }

  /** Returns a ring of one new key. */
  public static KeyRing generate(RandomGenerator random) {
    return new KeyRing(Map.of()).withNewKey(random);
  }

  /** Parses the text form. The error message never contains {@code text}. */
  public static KeyRing decode(String text) {
    Map<String, byte[]> keysById = new LinkedHashMap<>();
    List<String> lines = text.lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      Matcher matcher = LINE.matcher(lines.get(index));
      if (matcher.matches()
          && KeyId.parse(matcher.group(1)).tenantId() == TenantTable.DEFAULT_TENANT_ID
          && !keysById.containsKey(matcher.group(1))) {
        keysById.put(matcher.group(1), Base64.getUrlDecoder().decode(matcher.group(2)));
      } else if (!lines.get(index).isEmpty()) {
        throw new ConfigurationException(
            "line " + (index + 1) + " is not a cluster key 'KEY_ID:KEY' with a unique KEY_ID");
      }
    }
    if (keysById.isEmpty()) {
      throw new ConfigurationException("no cluster key found");
    }
    return new KeyRing(keysById);
  }

  /** Reads a file that holds the text form. */
  public static KeyRing load(Path file) {
    return SecretFiles.read(file, KeyRing::decode);
  }

  /** Returns the text form, which contains the keys. */
  public String encode() {
    Base64.Encoder encoder = Base64.getUrlEncoder().withoutPadding();
    return keysById.entrySet().stream()
        .map(entry -> entry.getKey() + ":" + encoder.encodeToString(entry.getValue()) + "\n")
        .collect(Collectors.joining());
  }

  /** Returns the key ids, the issuing key's first. */
  public List<String> getKeyIds() {
    return List.copyOf(keysById.keySet());
  }

  /** Returns this ring with a new key at the end. */
  public KeyRing withNewKey(RandomGenerator random) {
    byte[] key = new byte[KEY_BYTES];
    random.nextBytes(key);
    Map<String, byte[]> keys = new LinkedHashMap<>(keysById);
    keys.put(HexFormat.of().toHexDigits(random.nextInt()), key);
    return new KeyRing(keys);
  }

  /** Returns this ring with {@code keyId} as the issuing key. */
  public KeyRing withIssuingKey(String keyId) {
    Map<String, byte[]> keys = new LinkedHashMap<>();
    keys.put(keyId, getKey(keyId));
    keys.putAll(keysById);
    return new KeyRing(keys);
  }

  /** Returns this ring without {@code keyId}, which must not be the issuing key. */
  public KeyRing withoutKey(String keyId) {
    if (getKeyIds().indexOf(keyId) <= 0) {
      throw new ConfigurationException(
          "key '" + keyId + "' is unknown or is the issuing key; the keys are " + getKeyIds());
    }
    Map<String, byte[]> keys = new LinkedHashMap<>(keysById);
    keys.remove(keyId);
    return new KeyRing(keys);
  }

  /** Returns the credential of {@code principal} under the issuing key. */
  public Credential issue(Principal principal) {
    return deriveCredential(principal, keysById.keySet().iterator().next());
  }

  /** Returns the credential of {@code principal} under {@code keyId}; null for an unknown key. */
  public @Nullable Credential find(Principal principal, String keyId) {
    return hasKey(keyId) ? deriveCredential(principal, KeyId.parse(keyId).clusterKeyId()) : null;
  }

  /** Returns the credential that a handshake claims; null for an unknown key. */
  public @Nullable Credential find(Role role, long applicationId, String keyId) {
    return find(new Principal(role, applicationId, KeyId.parse(keyId).tenantId()), keyId);
  }

  /** {@code keyId} may be that of a tenant's credential. */
  public boolean hasKey(String keyId) {
    return keysById.containsKey(KeyId.parse(keyId).clusterKeyId());
  }

  /** Returns whether one of this ring's keys issued {@code credential}. */
  public boolean accepts(Credential credential) {
    Credential expected = find(credential.getPrincipal(), credential.getKeyId());
    return expected != null && expected.hasSameSecret(credential);
  }

  private Credential deriveCredential(Principal principal, String keyId) {
    String label = "credential/" + principal.role().name() + "/" + principal.applicationId();
    if (principal.tenantId() != TenantTable.DEFAULT_TENANT_ID) {
      label += "/" + principal.tenantId();
    }
    return new Credential(
        principal,
        new KeyId(keyId, principal.tenantId()).encode(),
        Credential.computeHmac(getKey(keyId), label));
  }

  private byte[] getKey(String keyId) {
    byte[] key = keysById.get(keyId);
    if (key == null) {
      throw new ConfigurationException("unknown key '" + keyId + "'; the keys are " + getKeyIds());
    }
    return key;
  }
}
