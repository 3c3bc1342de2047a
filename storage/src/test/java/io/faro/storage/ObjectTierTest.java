package io.faro.storage;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.faro.core.FeatureLevel;
import io.faro.core.block.AttemptSet;
import io.faro.core.block.BlockIndex;
import io.faro.storage.ObjectTier.Exchange;
import io.faro.storage.ObjectTier.UploadResult;
import io.faro.storage.format.FileNames;
import io.faro.storage.object.MemoryObjectStore;
import io.faro.storage.object.MemoryObjectStore.Operation;
import io.faro.storage.object.ObjectStoreException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectTierTest extends StoreFixture implements MemoryObjectStore.Dispatcher {
  private static final long OWNER_ID = 7;
  private static final GroupKey GROUP =
      new GroupKey(SHUFFLE.applicationId(), getPlacement(SHUFFLE));

  private final NavigableMap<String, byte[]> bucket = new ConcurrentSkipListMap<>();
  private final Set<Operation> failingOperations = ConcurrentHashMap.newKeySet();
  private final AtomicInteger getCount = new AtomicInteger();
  private volatile Runnable afterNextGet = () -> {};

  @Override
  public <T> CompletableFuture<T> dispatch(Operation operation, String key, Callable<T> request) {
    if (failingOperations.contains(operation)) {
      return CompletableFuture.failedFuture(
          new ObjectStoreException(ObjectStoreException.Reason.UNAVAILABLE, "status 503"));
    }
    CompletableFuture<T> result = MemoryObjectStore.runNow(operation, key, request);
    if (operation == Operation.GET) {
      getCount.incrementAndGet();
      Runnable action = afterNextGet;
      afterNextGet = () -> {};
      action.run();
    }
    return result;
  }

  @BeforeEach
  void createObjectStore() {
    objects = new MemoryObjectStore(bucket, this);
  }

  @Test
  void storesSeveralTimesItsDisksAndReadsThemAfterACrash() {
    files.capacityBytes = 2 << 20;
    openServer(1);

    List<Block> blocks = appendAttempts(SHUFFLE, 0, 1200);
    // A flush fails while the disks are full.
    waitUntil(() -> store.flushAll().handle((ignored, failure) -> failure == null).join());
    assertThat(lossReports).as("a full disk has not failed").isEmpty();
    crash();
    files.capacityBytes = 0;
    open();

    assertThat(store.getStatistics().objects().referencedBytes()).isGreaterThan(8 << 20);
    assertThat(Set.copyOf(readAll(SHUFFLE))).isEqualTo(Set.copyOf(blocks));
  }

  @Test
  void uploadsNothingBelowTheFeatureLevel() {
    open();
    store.assignIdentity(new ServerIdentity("cluster", 1)).join();
    appendAttempts(SHUFFLE, 0, 20);

    assertThat(getTier().uploadNextObject(GROUP).join()).isEqualTo(UploadResult.FINISHED);
    assertThat(bucket).isEmpty();
    getTier().takeOverObjects(id -> false, 1, 0);
    assertThat(locate(SHUFFLE).incomplete()).isFalse();
  }

  @Test
  void isIncompleteUntilEmptyDirectoriesHaveTheClustersFeatureLevel() {
    open();
    store.assignIdentity(new ServerIdentity("cluster", 2)).join();
    assertThat(locate(SHUFFLE).incomplete()).as("before the first cluster map").isTrue();

    directories.forEach(directory -> files.setFault(directory, FaultyFileAccess.Fault.WRITES_FAIL));
    assertThatThrownBy(() -> store.raiseFeatureLevel(FeatureLevel.V0_3_0).join());
    getTier().takeOverObjects(id -> id == 1, 6, 6);
    assertThat(locate(SHUFFLE).incomplete()).as("before the level is stored").isTrue();
  }

  @Test
  void keepsTheRunsWhileAnUploadOrItsRecordFails() {
    openServer(1);
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 20);
    store.flushAll().join();
    failingOperations.add(Operation.PUT);

    assertThatThrownBy(() -> getTier().uploadNextObject(GROUP).join()).hasMessageContaining("503");
    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(blocks.size());

    restart();
    failingOperations.clear();
    directories.forEach(directory -> files.setFault(directory, FaultyFileAccess.Fault.WRITES_FAIL));
    assertThatThrownBy(() -> getTier().uploadNextObject(GROUP).join())
        .hasMessageContaining("no disk is writable");
    assertThat(bucket).hasSize(1);
    assertThat(store.getStatistics().objects().releasedBytes()).isZero();
    assertBlocks(readAll(SHUFFLE), blocks);
  }

  @Test
  void givesWayToAPeerThatUploadsTheGroup() {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 20);
    getTier()
        .setPeers(group -> completedFuture(new Exchange(getTier().isUploading(GROUP), List.of())));

    assertThat(getTier().uploadNextObject(GROUP).join()).isEqualTo(UploadResult.BUSY);
    assertThat(bucket).isEmpty();
  }

  @Test
  void freesTheRunsThatAPeersObjectCoversAndUploadsOnlyTheRest() throws IOException {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 21);
    uploadGroup();
    replaceServer(2);
    List<Block> blocks = new ArrayList<>();
    for (int attemptId = 0; attemptId < 40; attemptId += 2) {
      blocks.addAll(appendAttempts(SHUFFLE, attemptId, 2));
      store.flushAll().join();
    }

    getTier().addReferences(List.copyOf(bucket.keySet())).join();

    waitUntil(() -> countSafeCopies(SHUFFLE) == 20 * 50);
    uploadGroup();
    assertThat(countSafeCopies(SHUFFLE)).isZero();
    assertBlocks(readAll(SHUFFLE), blocks);
    waitUntil(() -> getSegmentBytes() == 0);
  }

  /** Server 1 is this one before its restart, or a peer that does not answer. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void uploadsNoBlockAgainWhoseObjectARestartHasLeftUnrecorded(int serverId) throws IOException {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    replaceServer(serverId);
    List<Integer> uncertainIds = serverId == 1 ? List.of() : List.of(1);
    getTier().setPeers(group -> completedFuture(new Exchange(false, uncertainIds)));
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 20);

    uploadGroup();

    assertThat(store.getStatistics().objects().uploadedBytes()).isZero();
    assertThat(countSafeCopies(SHUFFLE)).isZero();
    assertBlocks(readAll(SHUFFLE), blocks);
  }

  @Test
  void uploadsNoYoungRunsWhenTheOldestAreAlreadyInAnObject() {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 10);
    uploadGroup();
    appendAttempts(SHUFFLE, 0, 10);
    store.flushAll().join();
    List<Block> youngBlocks = appendAttempts(SHUFFLE, 10, 2);

    assertThat(getTier().uploadNextObject(GROUP).join()).isEqualTo(UploadResult.ADVANCED);

    assertThat(bucket).hasSize(1);
    assertThat(countSafeCopies(SHUFFLE)).isEqualTo(youngBlocks.size());
  }

  @Test
  void fetchesBlocksThatHaveMovedSinceTheirLocate() {
    openServer(1);
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 20);
    BlockIndex entries = locate(SHUFFLE).entries();

    uploadGroup();

    assertBlocks(fetch(SHUFFLE, entries), blocks);
  }

  @Test
  void readsAllPartitionsOfAnObjectWithOneRequest() {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    restart();
    getCount.set(0);

    for (int partition = 0; partition < 50; partition++) {
      assertThat(read(SHUFFLE, List.of(partition, partition + 1), AttemptSet.ALL, 0)).hasSize(20);
    }

    assertThat(getCount).hasValue(1);
  }

  @Test
  void requestsNoIndexAfterPlannedRestarts() {
    openServer(1);
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    restart();
    restart();
    getCount.set(0);

    assertBlocks(readAll(SHUFFLE), blocks);

    assertThat(getCount).hasValue(1);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "?", "AAAAAAAA"})
  void requestsAnIndexWhoseSavedCopyIsCorrupt(String replacement) throws IOException {
    openServer(1);
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    restartWithCorruptIndexes(replacement);
    getCount.set(0);

    assertBlocks(readAll(SHUFFLE), blocks);

    assertThat(getCount).hasValue(2);
  }

  @Test
  void failsReadsInsteadOfOmittingBlocksWhileTheStoreIsUnavailable() throws IOException {
    openServer(1);
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    BlockIndex entries = locate(SHUFFLE).entries();
    failingOperations.add(Operation.GET);

    assertThatThrownBy(() -> fetch(SHUFFLE, entries)).hasMessageContaining("object store");
    restartWithCorruptIndexes("");
    assertThatThrownBy(() -> locate(SHUFFLE)).hasMessageContaining("status 503");

    failingOperations.clear();
    assertBlocks(readAll(SHUFFLE), blocks);
  }

  @Test
  void omitsAMissingObjectAndOnlyTheCorruptBlocksOfAnother() {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    bucket.clear();
    List<Block> blocks = appendAttempts(SHUFFLE, 20, 20);
    uploadGroup();
    flipLastBit();

    assertBlocks(readAll(SHUFFLE), blocks.subList(0, blocks.size() - 1));
    assertThat(locate(SHUFFLE).entries().size()).isEqualTo(blocks.size() - 1);
    assertThat(store.getStatistics().objects().lostObjectCount()).isOne();
  }

  @Test
  void repeatsARequestWhoseResponseWasDamaged() {
    openServer(1);
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    flipLastBit();
    afterNextGet = this::flipLastBit;

    assertBlocks(readAll(SHUFFLE), blocks);
  }

  @Test
  void deletesAnObjectOnlyWhenAllItsAttemptsAreDeleted() {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    List<Block> blocks = appendAttempts(SHUFFLE, 20, 20);
    uploadGroup();

    store.deleteShuffle(SHUFFLE, 30);
    waitUntil(() -> bucket.size() == 1);
    assertBlocks(readAll(SHUFFLE), blocks.subList(500, 1000));

    failingOperations.add(Operation.DELETE);
    store.deleteApplication(SHUFFLE.applicationId());
    waitForTicks(3);
    assertThat(store.getStatistics().objects().pendingDeletionCount()).isOne();
    failingOperations.clear();
    waitUntil(bucket::isEmpty);
  }

  @Test
  void defersADeletionUntilItKnowsTheOwnerId() {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    restart();
    getTier().addOwnerIds(List.of(OWNER_ID + 1));
    getTier().addOwnApplication(SHUFFLE.applicationId());

    store.deleteApplication(SHUFFLE.applicationId());
    waitForTicks(10);
    assertThat(bucket).isNotEmpty();
    assertThat(store.getStatistics().objects().pendingDeletionCount()).isOne();

    getTier().addOwnerIds(List.of(OWNER_ID));
    waitUntil(bucket::isEmpty);
  }

  @Test
  void defersADeletionUntilItOwnsTheApplication() {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    restart();
    getTier().addOwnerIds(List.of(OWNER_ID));
    getTier().addOwnApplication(SHUFFLE.applicationId() + 1);

    store.deleteApplication(SHUFFLE.applicationId());
    waitForTicks(10);
    assertThat(bucket).isNotEmpty();

    getTier().addOwnApplication(SHUFFLE.applicationId());
    waitUntil(bucket::isEmpty);
  }

  @Test
  void doesNotCountAnObjectAsLostThatAPeerHasDeletedWithItsAttempts() {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 1);
    appendAttempts(SHUFFLE, 2, 1);
    uploadGroup();
    restart();
    bucket.clear();
    assertThat(readAll(SHUFFLE)).isEmpty();

    store.deleteAttempts(SHUFFLE, AttemptSet.of(0));
    assertThat(store.getStatistics().objects().lostObjectCount()).isOne();
    store.deleteAttempts(SHUFFLE, AttemptSet.of(2));
    assertThat(store.getStatistics().objects().lostObjectCount()).isZero();
  }

  @Test
  void isIncompleteUntilItHasListedWhatItInherits() throws IOException {
    openServer(1);
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    bucket.put("cluster/1/foreign", new byte[1]);
    replaceServer(2);
    getTier().takeOverObjects(id -> false, 5, 0);
    waitUntil(() -> !locate(SHUFFLE).incomplete());
    LocateQuery query = new LocateQuery(SHUFFLE, ALL_PARTITIONS, AttemptSet.ALL, 0, 0);
    ReadControl newerReader = new ReadControl(false, false, false, () -> false, 6);
    assertThat(store.locate(query, newerReader).join().incomplete()).isTrue();

    failingOperations.add(Operation.LIST);
    getTier().takeOverObjects(id -> id == 1, 6, 6);
    waitForTicks(10);
    assertThat(locate(SHUFFLE).incomplete()).isTrue();
    failingOperations.clear();

    waitUntil(() -> !store.locate(query, newerReader).join().incomplete());
    assertBlocks(readAll(SHUFFLE), blocks);
    store.deleteApplication(SHUFFLE.applicationId());
    waitUntil(() -> bucket.keySet().equals(Set.of("cluster/1/foreign")));
  }

  @Test
  void findsItsOwnObjectsWithoutTheirRecord() throws IOException {
    openServer(1);
    List<Block> blocks = appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    stop(42);
    for (Path directory : directories) {
      Files.delete(directory.resolve(FileNames.REFERENCES));
    }
    open();
    assertThat(locate(SHUFFLE).incomplete()).isTrue();

    getTier().takeOverObjects(id -> false, 1, 0);

    waitUntil(() -> !locate(SHUFFLE).incomplete());
    assertBlocks(readAll(SHUFFLE), blocks);
  }

  @Test
  void refusesToStartWithoutTheObjectStoreOfItsReferences() {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    stop(42);

    objects = null;
    assertThatThrownBy(this::open)
        .hasMessageContaining("references 1 objects in memory:, but its object store is not set");

    crash();
    createObjectStore();
    open();
    store.deleteApplication(SHUFFLE.applicationId());
    objects = null;
    restart();
  }

  @Test
  void refusesReferencesOfAnotherClusterAndInAPlannedStop() throws IOException {
    openServer(1);
    appendAttempts(SHUFFLE, 0, 20);
    uploadGroup();
    List<String> keys = List.copyOf(bucket.keySet());
    replaceServer(2);

    assertThatThrownBy(() -> getTier().addReferences(List.of("other-" + keys.get(0))))
        .isInstanceOf(IllegalArgumentException.class);
    store.stop(42).join();
    assertThatThrownBy(() -> getTier().addReferences(keys).join()).hasMessageContaining("stopped");
  }

  private ObjectTier getTier() {
    return store.getObjectTier();
  }

  private void openServer(int serverId) {
    open();
    store.assignIdentity(new ServerIdentity("cluster", serverId)).join();
    store.raiseFeatureLevel(FeatureLevel.V0_3_0).join();
    getTier().addOwnerIds(List.of(OWNER_ID));
    getTier().addOwnApplication(SHUFFLE.applicationId());
  }

  private void replaceServer(int serverId) throws IOException {
    crash();
    for (Path directory : directories) {
      erase(directory);
    }
    openServer(serverId);
  }

  /** Replaces 8 characters of each saved index. */
  private void restartWithCorruptIndexes(String replacement) throws IOException {
    stop(42);
    for (Path directory : directories) {
      Path file = directory.resolve(FileNames.REFERENCES);
      String text = Files.readString(file);
      Files.writeString(
          file, text.replaceFirst("(?m)^(index .*).{8}(.{4})$", "$1" + replacement + "$2"));
    }
    open();
  }

  private void uploadGroup() {
    waitUntil(() -> getTier().uploadNextObject(GROUP).join() == UploadResult.FINISHED);
  }

  private void flipLastBit() {
    byte[] content = bucket.firstEntry().getValue();
    content[content.length - 1] ^= 1;
  }
}
