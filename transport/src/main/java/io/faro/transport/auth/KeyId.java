package io.faro.transport.auth;

import io.faro.core.TenantTable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The key id of a credential: a cluster key and a tenant. Clients treat its text as opaque, so
 * those of 0.2.1 can use a tenant's credential.
 *
 * <p>The text is the cluster key's id, followed for a tenant other than the default one by {@code
 * --TENANT_ID} in hexadecimal.
 */
record KeyId(String clusterKeyId, long tenantId) {
  private static final Pattern WITH_TENANT = Pattern.compile("(.+)--([1-9a-f][0-9a-f]{0,14})");

  static KeyId parse(String text) {
    Matcher matcher = WITH_TENANT.matcher(text);
    return matcher.matches()
        ? new KeyId(matcher.group(1), Long.parseLong(matcher.group(2), 16))
        : new KeyId(text, TenantTable.DEFAULT_TENANT_ID);
  }

  String encode() {
    return tenantId == TenantTable.DEFAULT_TENANT_ID
        ? clusterKeyId
        : clusterKeyId + "--" + Long.toHexString(tenantId);
  }
}
