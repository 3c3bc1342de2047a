package io.faro.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.Durability;
import io.faro.core.block.BlockFormat;
import io.faro.transport.ProtoConversions;
import io.faro.transport.auth.Principal;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shuffle of unknown size, whose 16 groups are on servers 1 to 18. */
class GroupPlanTest extends ClientTestBase {
  private static final int PARTITION_COUNT = 64;

  @Override
  ClientSettings getSettings() {
    ClientSettings defaults = ClientSettings.DEFAULTS;
    return new ClientSettings(
        256 << 10,
        defaults.readBufferBytes(),
        defaults.maxPushBytes(),
        defaults.writeTimeout(),
        defaults.readTimeout(),
        defaults.requestTimeout(),
        defaults.replication());
  }

  @Test
  void smallAttemptUsesOneGroup() {
    startShuffle();

    writeAttempt(0, 6400, 100);

    assertThat(listHolderIds()).containsExactly(1, 2);
  }

  @Test
  void readsAttemptsOfDifferentPlansFromTheirOwnGroupsWithoutASearch() {
    startShuffle();
    writeAttempt(0, 6400, 100);
    writeAttempt(1, 1 << 30, 100);
    writeAttempt(2, 128 << 10, 100);
    assertThat(commits.stream().map(commit -> LocationHint.getPlanIndex(commit.locationHint())))
        .containsExactly(5, 0, 3);
    // The last partition is in the groups that start at servers 1, 16 and 5.
    List<Integer> holderIds = List.of(1, 2, 16, 17, 5, 6);
    servers.stream()
        .filter(server -> !holderIds.contains(server.serverId))
        .forEach(ScriptedServer::pause);
    writtenStreams.keySet().retainAll(List.of(PARTITION_COUNT - 1));

    RecordedRead read =
        new RecordedRead(
            client.newReader(handle, newRequest(PARTITION_COUNT - 1, PARTITION_COUNT)));
    read.readToEnd();

    assertComplete(read, SECOND.dividedBy(10));
  }

  @Test
  void readsAnAttemptWhoseHintNamesAnotherPlan() {
    startShuffle();
    writeAttempt(0, 6400, 100);
    commits.replaceAll(
        commit -> new MapCommit(commit.attemptId(), LocationHint.NONE, commit.bytesPerPartition()));

    RecordedRead read = new RecordedRead(client.newReader(handle, newRequest(0, PARTITION_COUNT)));
    read.readToEnd();

    assertComplete(read, SECOND);
  }

  @Test
  void writesInPartitionOrderArePushedAsWholeGroups() {
    startShuffle();

    // A group's share of the buffer is 8 KiB, and it gets 4 x 6 KiB.
    writeAttempt(0, 1 << 30, 6 << 10);

    assertThat(servers.stream().flatMap(server -> server.pushes.stream()))
        .flatMap(push -> push.getSlicesList())
        .anyMatch(slice -> slice.getByteCount() == 4 * ((6 << 10) + BlockFormat.HEADER_BYTES));
  }

  private void startShuffle() {
    startCluster(18);
    handle =
        ShuffleHandle.create(
            ShuffleSpec.ofMapCount(SHUFFLE_ID, PARTITION_COUNT, 100, Durability.REPLICATED),
            IntStream.rangeClosed(1, 16).mapToObj(id -> List.of(id, id + 1, id + 2)).toList(),
            keyRing.issue(Principal.ofApplication(APPLICATION_ID)),
            clusterMap.getVersion(),
            ProtoConversions.encodeClusterMap(clusterMap));
  }

  private void writeAttempt(long attemptId, long expectedBytes, int bytesPerPartition) {
    MapWriter writer = client.newWriter(handle, attemptId);
    writer.expectBytes(expectedBytes);
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      writeRandomBytes(writer, attemptId, partition, bytesPerPartition);
      writer.finishPartition(partition);
    }
    commits.add(await(writer.commit(), SECOND));
  }
}
