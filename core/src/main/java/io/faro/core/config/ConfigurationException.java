package io.faro.core.config;

import java.util.regex.Pattern;

/** A configuration error whose message names the key or file and the fix, but no credential. */
public final class ConfigurationException extends IllegalArgumentException {
  private static final long serialVersionUID = 1L;

  /** A credential can be given in place of a path, or its file in place of a configuration file. */
  private static final Pattern CREDENTIAL = Pattern.compile("faro1\\.\\w+\\.\\d+\\.[\\w.-]+");

  public ConfigurationException(String message) {
    super(hideCredentials(message));
  }

  public ConfigurationException(String message, Throwable cause) {
    super(hideCredentials(message), cause);
  }

  private static String hideCredentials(String message) {
    return CREDENTIAL.matcher(message).replaceAll("<a Faro credential>");
  }
}
