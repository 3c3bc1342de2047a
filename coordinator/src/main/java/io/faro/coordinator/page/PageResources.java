package io.faro.coordinator.page;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** The static files of the status page. */
final class PageResources {
  static final String STYLE = readResource("status.css");
  static final String SCRIPT = readResource("status.js");

  private PageResources() {}

  private static String readResource(String name) {
    try (InputStream stream = requireNonNull(PageResources.class.getResourceAsStream(name))) {
      return new String(stream.readAllBytes(), UTF_8);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
