package io.faro.storage;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntPredicate;

/**
 * The runs of a store that are in an object store. An object is one immutable run, which its key
 * describes, so any server can serve it once it has a reference: that key. Thread-safe, as {@link
 * BlockStore} is. See journal/object-tier.md.
 */
public interface ObjectTier {
  /** The other holders of this store's groups. */
  interface Peers {
    Peers NONE = group -> CompletableFuture.completedFuture(new Exchange(false, List.of()));

    /** Gives the reachable holders this store's references of {@code group}, and adds theirs. */
    CompletableFuture<Exchange> exchangeReferences(StoredGroup group);
  }

  /**
   * The peers' answers about a group.
   *
   * @param busy one of them is uploading it
   * @param uncertainIds those that did not answer, or that {@linkplain #mayLackOwnKeys may lack
   *     keys}
   */
  record Exchange(boolean busy, List<Integer> uncertainIds) {}

  /** The outcome of {@link #uploadNextObject}. */
  enum UploadResult {
    /** Some runs have left the disks. */
    ADVANCED,
    /**
     * This server or a peer is already uploading the group, or this server has too many uploads.
     */
    BUSY,
    /** No other run of the group can be uploaded, or is worth it. */
    FINISHED
  }

  /** Returns the location of the objects. Keys are valid only between servers with equal ones. */
  String getUri();

  void setPeers(Peers peers);

  /** Returns the {@link io.faro.core.OwnerIds} that this process knows, for the leader. */
  List<Long> listOwnerIds();

  /** Adds the leader's owner ids. Objects with any other one are deleted only after hours. */
  void addOwnerIds(List<Long> ids);

  /** See {@link io.faro.core.OwnerIds#getMinApplicationId}. */
  long getMinOwnApplicationId();

  /** Objects of applications below every {@code applicationId} are deleted only after hours. */
  void addOwnApplication(long applicationId);

  /** Read it before {@link #listKeys}, which then includes every upload that has ended. */
  boolean isUploading(GroupKey group);

  /** Returns whether a restart may have interrupted an upload between its PUT and its record. */
  boolean mayLackOwnKeys();

  /** Returns the references of {@code group}, oldest first. */
  List<String> listKeys(GroupKey group);

  /**
   * Records references durably, serves their blocks, and then frees the local runs that they cover.
   * New references fail in a planned stop, and below the feature level of objects.
   *
   * @throws IllegalArgumentException if a key is not that of an object of this cluster
   */
  CompletableFuture<Void> addReferences(List<String> keys);

  /** Flushes {@code group} and uploads its oldest runs, however much disk space is free. */
  CompletableFuture<UploadResult> uploadNextObject(GroupKey group);

  /**
   * Starts taking over the objects of other servers. Until that has ended, locates are incomplete
   * if the cluster has removed a server since the previous takeover.
   *
   * @param isInherited selects the uploaders by their id; it is called on any thread
   * @param mapVersion the version of the cluster map from which {@code isInherited} follows
   * @param removalVersion the version of the last map that has removed a server
   */
  void takeOverObjects(IntPredicate isInherited, long mapVersion, long removalVersion);
}
