package io.faro.client;

/** Who sends the second copy of a replicated block. */
public enum Replication {
  /** The writer pushes to both servers. */
  WRITER,
  /** The first server forwards the push. If it cannot, the writer sends the second copy. */
  SERVER
}
