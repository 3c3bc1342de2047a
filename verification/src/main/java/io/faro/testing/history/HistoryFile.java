package io.faro.testing.history;

import com.fasterxml.jackson.databind.MappingIterator;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.ObjectWriter;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Writes a history as one JSON object per line. Thread-safe. */
public final class HistoryFile implements Consumer<Event>, Closeable {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final ObjectWriter EVENT_WRITER = MAPPER.writerFor(Event.class);

  private final Writer output;

  /** Creates or truncates {@code path}. */
  public HistoryFile(Path path) throws IOException {
    this.output = Files.newBufferedWriter(path);
  }

  /** Returns the merged history of {@code paths}. */
  public static List<Event> read(List<Path> paths) throws IOException {
    List<Event> events = new ArrayList<>();
    for (Path path : paths) {
      try (MappingIterator<Event> lines = MAPPER.readerFor(Event.class).readValues(path.toFile())) {
        lines.readAll(events);
      } catch (IOException e) {
        throw new IOException("cannot read history file " + path + ": " + e.getMessage(), e);
      }
    }
    return events;
  }

  @Override
  public void accept(Event event) {
    try {
      String line = EVENT_WRITER.writeValueAsString(event) + "\n";
      synchronized (this) {
        output.write(line);
        output.flush();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public synchronized void close() throws IOException {
    output.close();
  }
}
