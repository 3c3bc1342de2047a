package io.faro.core;

import io.faro.core.config.Values;
import java.net.URI;
import java.net.URISyntaxException;
import java.util.List;

/**
 * A host and a TCP port. An IPv6 host includes its brackets.
 *
 * @param ipAddress where to connect without resolving {@code host}, which TLS still verifies; empty
 *     to resolve it. The text form omits it.
 */
public record Address(String host, int port, String ipAddress) {
  public Address(String host, int port) {
    this(host, port, "");
  }

  /** Parses {@code host:port}. */
  public static Address parse(String text) {
    String message = "expected host:port, got '" + text + "'";
    try {
      URI uri = new URI(null, text.strip(), null, null, null).parseServerAuthority();
      if (uri.getHost() == null || uri.getPort() < 0 || uri.getPort() > 65_535) {
        throw new IllegalArgumentException(message);
      }
      return new Address(uri.getHost(), uri.getPort());
    } catch (URISyntaxException e) {
      throw new IllegalArgumentException(message, e);
    }
  }

  /** Parses {@code host:port,host:port,...}. */
  public static List<Address> parseList(String text) {
    return Values.newListParser(Address::parse).apply(text);
  }

  public Address withIpAddress(String newIpAddress) {
    return new Address(host, port, newIpAddress);
  }

  /**
   * Returns whether the host stands for every local interface, so that no peer can connect to it.
   */
  public boolean isWildcard() {
    return host.equals("0.0.0.0") || host.equals("[::]");
  }

  @Override
  public String toString() {
    return host + ":" + port;
  }
}
