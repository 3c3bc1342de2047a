package io.faro.cli.admin;

import io.faro.core.Address;
import io.faro.core.config.Configuration;
import io.faro.core.config.Option;
import io.faro.core.config.Values;
import io.faro.transport.auth.Credential;
import io.faro.transport.auth.ReloadingValue;
import io.faro.transport.net.Tls;
import io.faro.transport.net.TlsOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** The options with which administrative commands reach a cluster. */
public final class AdminOptions {
  public static final Option<List<Address>> COORDINATORS =
      new Option<>(
          "coordinators", Address::parseList, null, "Addresses of the coordinators. Required.");

  public static final Option<Path> CREDENTIAL_FILE =
      new Option<>(
          "credential-file",
          Values::parsePath,
          null,
          "File of an admin credential, or of a monitor credential for read-only commands."
              + " Required.");

  public static final List<Option<?>> ALL =
      List.of(COORDINATORS, CREDENTIAL_FILE, TlsOptions.TRUST_FILE);

  private AdminOptions() {}

  /** Returns a client that is configured by {@code entries}. */
  public static AdminClient createClient(Map<String, String> entries, Duration timeout) {
    Configuration configuration = Configuration.parse(entries, ALL);
    return new AdminClient(
        configuration.get(COORDINATORS),
        ReloadingValue.of(configuration.get(CREDENTIAL_FILE), Credential::load),
        Tls.forClient(configuration.find(TlsOptions.TRUST_FILE)),
        timeout);
  }
}
