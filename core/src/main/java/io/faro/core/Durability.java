package io.faro.core;

/** What must hold before a block counts as saved. */
public enum Durability {
  /** In memory on two servers, or on disk if only one server is available. */
  REPLICATED,
  /** On disk on one server. */
  DISK
}
