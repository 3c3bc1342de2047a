package io.faro.client;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Delivers each block of a {@link ReadRequest} exactly once, or fails. Streams come in the
 * request's order, each with its blocks consecutive and in sequence. No method blocks; {@link
 * BlockingReader} does. Thread-safe.
 */
public interface ShuffleReader extends AutoCloseable {
  /**
   * Returns the next verified blocks, which the caller must close; an empty value ends the read.
   * The first future completes only after every expected block is located. Only one call may be
   * pending.
   *
   * <p>The future is complete already, or completes on the client's event loop. It fails with
   * {@link DataLossException}, {@link DataUnavailableException} or another {@link FaroException}.
   * If the caller completes it, as by {@code cancel} or {@code orTimeout}, every later call fails.
   * To limit a wait and continue, wait for the same future again.
   */
  CompletableFuture<Optional<BlockBatch>> readBatch();

  /** Stops the read and frees its prefetched blocks. Delivered batches stay valid. Idempotent. */
  @Override
  void close();
}
