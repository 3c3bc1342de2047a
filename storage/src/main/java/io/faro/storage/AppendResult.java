package io.faro.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * The outcome of an append.
 *
 * @param slices one element for each slice, in order
 * @param synced completes when a sync append is on disk; already complete for any other
 * @param prioritizeSync moves a sync append ahead of the others that wait for a disk
 */
public record AppendResult(
    List<SliceResult> slices, CompletableFuture<Void> synced, Runnable prioritizeSync) {
  /**
   * The outcome for one slice.
   *
   * @param deleted the slice has a block below the deletion watermark and was not stored
   * @param groupBytes the bytes of the slice's group in this store, the slice included
   * @param peersChanged the group lacked one of the slice's peers
   */
  public record SliceResult(boolean deleted, long groupBytes, boolean peersChanged) {}
}
