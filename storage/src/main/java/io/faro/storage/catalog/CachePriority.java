package io.faro.storage.catalog;

/** Why a run should stay in the buffer after its flush, in eviction order. */
public enum CachePriority {
  /** Its blocks were read, or are old. */
  EXPIRED,
  /** Another server caches its blocks, as far as they fit there. */
  SECONDARY,
  /** That server restarts. */
  STANDBY,
  /** It has the fleet's cached copy of unread blocks. */
  PRIMARY;

  /** Returns whether readers depend on this copy in memory. */
  public boolean isRetained() {
    return this == STANDBY || this == PRIMARY;
  }
}
