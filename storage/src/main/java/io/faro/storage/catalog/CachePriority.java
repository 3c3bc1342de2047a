package io.faro.storage.catalog;

/** Why a run should stay in the buffer after its flush, in eviction order. */
public enum CachePriority {
  /** Another server caches its blocks, or they were read, or they are old. */
  SPARE,
  /** The server that caches its blocks restarts. */
  STANDBY,
  /** It has the fleet's cached copy of unread blocks. */
  PRIMARY
}
