package io.faro.server.repair;

import io.faro.core.placement.Member;
import io.faro.storage.StoredGroup;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Decides whether a listed block is on the disk of a peer before 0.2.1, which cannot confirm that.
 * Otherwise each repeated pass would send it all blocks again. Confined to the repair loop.
 */
final class SyncedGroups {
  private static final int MAX_ENTRY_COUNT = 100_000;

  /** A peer that has crashed has another repair epoch, and so makes another entry. */
  private record Entry(StoredGroup group, List<Member> peers) {}

  private final Set<Entry> entries = new LinkedHashSet<>();

  /** Records that a pass has put each block of this version of {@code group} on a peer's disk. */
  void add(StoredGroup group, List<Member> peers) {
    if (entries.add(new Entry(group, peers)) && entries.size() > MAX_ENTRY_COUNT) {
      entries.remove(entries.iterator().next());
    }
  }

  /** Durability proves nothing: a peer also lists a block whose sync is pending or has failed. */
  boolean contains(StoredGroup group, List<Member> peers) {
    return entries.contains(new Entry(group, peers));
  }
}
