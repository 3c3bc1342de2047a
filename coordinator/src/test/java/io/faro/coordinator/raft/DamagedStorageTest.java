package io.faro.coordinator.raft;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.faro.coordinator.proto.ChangeBatch;
import io.faro.coordinator.proto.PeerIdentity;
import io.faro.coordinator.proto.RaftMessage;
import io.faro.core.Address;
import io.faro.core.runtime.Platform;
import io.faro.core.runtime.SystemPlatform;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProto;
import org.apache.ratis.proto.RaftProtos.RaftGroupIdProto;
import org.apache.ratis.proto.RaftProtos.RaftRpcRequestProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.util.CodeInjectionForTesting;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One coordinator with real Ratis storage, restarted after damage to its files. */
@Timeout(60)
class DamagedStorageTest {
  private static final Address ADDRESS = Address.parse("127.0.0.1:9700");

  private final Platform platform = new SystemPlatform();
  @TempDir private Path directory;

  @BeforeEach
  void createCluster() throws IOException {
    GroupBootstrap.createCluster(platform, directory, ADDRESS, List.of(ADDRESS));
  }

  @AfterEach
  void closePlatform() {
    platform.close();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 40, 303})
  void tornLastEntryIsDroppedAtStart(int writtenByteCount) throws Exception {
    appendBatches(3);
    byte[] tornEntry = new byte[1 << 20];
    Arrays.fill(tornEntry, 0, writtenByteCount, (byte) 7);
    // The varint of the length 300.
    System.arraycopy(new byte[] {(byte) 0xac, 2}, 0, tornEntry, 0, Math.min(2, writtenByteCount));
    Files.write(findFile("log_inprogress_.*"), tornEntry, StandardOpenOption.APPEND);

    assertThat(appendBatches(1)).isEqualTo(4);
  }

  @Test
  void corruptEntryBeforeValidOnesNeedsRecovery() throws Exception {
    appendBatches(3);
    Path segment = findFile("log_inprogress_.*");
    byte[] content = Files.readAllBytes(segment);
    content[content.length / 2] ^= 1;
    Files.write(segment, content);

    assertThatThrownBy(() -> appendBatches(0))
        .hasMessageContainingAll("checksum", "faro coordinator recover");
    assertThat(GroupBootstrap.recoverCluster(platform, directory, ADDRESS).hasCluster()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void logWithoutItsSnapshotIsRefused(boolean deleteSnapshot) throws Exception {
    appendBatches(3);
    appendBatches(3);
    for (Path segment : listFiles("log_0-.*")) {
      Files.delete(segment);
    }
    for (Path file : listFiles("snapshot\\..*")) {
      if (deleteSnapshot) {
        Files.delete(file);
      } else if (file.toString().endsWith(".md5")) {
        Files.writeString(file, "X");
      }
    }

    assertThatThrownBy(() -> openMember().close()).hasMessageContaining("no readable snapshot");
    assertThatThrownBy(() -> GroupBootstrap.recoverCluster(platform, directory, ADDRESS))
        .hasMessageContaining("no readable snapshot");
  }

  @Test
  void corruptLengthBeforeValidEntriesIsRefused() throws Exception {
    appendBatches(3);
    Path segment = findFile("log_inprogress_.*");
    byte[] content = Files.readAllBytes(segment);
    // The first entry now declares an end beyond the last one.
    content[8] |= (byte) 0x80;
    Files.write(segment, content);

    assertThatThrownBy(() -> appendBatches(0)).hasMessageContaining("other data follows it");
  }

  @Test
  void laterSectorOfATornEntryIsDroppedAtStart() throws Exception {
    appendBatches(3);
    byte[] tornEntry = new byte[4_096];
    Arrays.fill(tornEntry, 1_024, 2_048, (byte) 7);
    Files.write(findFile("log_inprogress_.*"), tornEntry, StandardOpenOption.APPEND);

    assertThat(appendBatches(1)).isEqualTo(4);
  }

  @Test
  void validEntryAfterAnUnwrittenSectorIsTornOnlyWithPeers() throws Exception {
    appendBatches(3);
    Path segment = findFile("log_inprogress_.*");
    byte[] content = Files.readAllBytes(segment);
    Files.write(segment, new byte[1_024], StandardOpenOption.APPEND);
    Files.write(segment, Arrays.copyOfRange(content, 8, content.length), StandardOpenOption.APPEND);

    new OpenSegment(segment).checkTailIsTorn(true);
    assertThatThrownBy(() -> appendBatches(0)).hasMessageContaining("other data follows it");
  }

  @Test
  void logThatEndsBeforeItsSnapshotIsContinued() throws Exception {
    appendBatches(3);
    Path segment = findFile("log_inprogress_.*");
    byte[] content = Files.readAllBytes(segment);
    content[content.length - 6] ^= 1;
    Files.write(segment, content);

    assertThat(appendBatches(1)).isEqualTo(4);
    assertThat(appendBatches(1)).isEqualTo(5);
  }

  @Test
  void snapshotsThatAnInstallationMovedAwayAreRestored() throws Exception {
    appendBatches(3);
    appendBatches(3);
    Files.delete(findFile("log_0-.*"));
    Files.move(findFile("sm"), findFile("sm").resolveSibling("sm.tmp20270101-000000_000"));

    assertThat(appendBatches(1)).isEqualTo(7);
  }

  @Test
  void unreadableConfigurationFileIsIgnored() throws Exception {
    appendBatches(3);
    Files.write(findFile("raft-meta\\.conf"), new byte[] {12});

    assertThat(appendBatches(1)).isEqualTo(4);
  }

  @Test
  void otherUsersCannotReadTheLog() throws Exception {
    appendBatches(1);
    Path raftDirectory = findFile("raft-[0-9a-f]{16}");
    Files.setPosixFilePermissions(raftDirectory, PosixFilePermissions.fromString("rwxr-xr-x"));
    appendBatches(1);

    assertThat(Files.getPosixFilePermissions(raftDirectory))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
  }

  @Test
  void hungLogWriteIsAFailure() throws Exception {
    CompletableFuture<Boolean> diskReturned = new CompletableFuture<>();
    // Ratis runs this hook on the thread that writes the log.
    String hookName = "SegmentedRaftLogWorker.runWorker";
    CodeInjectionForTesting.put(hookName, (localId, remoteId, arguments) -> diskReturned.join());
    try (RaftMember member = openMember()) {
      member.getGate().offerFloor(VoteGate.EMPTY_POSITION);
      RaftFailureDetector detector = new RaftFailureDetector();
      try {
        await()
            .atMost(Duration.ofSeconds(30))
            .until(() -> member.getPosition().getLastLogTerm() > 0);
        assertThat(
                Stream.generate(() -> detector.pollFailure(member))
                    .limit(301)
                    .flatMap(Optional::stream))
            .singleElement()
            .satisfies(failure -> assertThat(failure).hasMessageContaining("Raft log hangs"));
      } finally {
        CodeInjectionForTesting.remove(hookName);
        diskReturned.complete(true);
      }
    }
  }

  @Test
  void hungVoteWriteIsAFailureWhileLaterRequestsAreAnswered() throws Exception {
    try (RaftMember member = openMember()) {
      member.getGate().offerFloor(VoteGate.EMPTY_POSITION);
      await().atMost(Duration.ofSeconds(30)).until(() -> member.getInfo().isLeaderReady());
      // Opening a named pipe blocks, and Ratis writes each new term to this file.
      Path pipe = findFile("raft-meta").resolveSibling("raft-meta.tmp");
      assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor()).isZero();
      RaftFailureDetector detector = new RaftFailureDetector();
      try {
        // Without a target the leader steps down in its term, and then starts an election.
        member.transferLeadership(null);
        await().atMost(Duration.ofSeconds(30)).until(() -> member.getInfo().getCurrentTerm() == 2);
        // The winner's first request ends the election, and waits for the thread that hangs.
        new Thread(new FutureTask<>(() -> receiveHeartbeat(member, 2))).start();
        await().atMost(Duration.ofSeconds(30)).until(() -> member.getInfo().isFollower());

        Optional<IOException> failure = Optional.empty();
        for (int pollCount = 0; pollCount < 301; pollCount++) {
          // Of an earlier term, so that it cannot wait for another election on a slow machine.
          receiveHeartbeat(member, 1);
          failure = detector.pollFailure(member);
        }
        assertThat(failure).isPresent();
      } finally {
        RandomAccessFile reader = new RandomAccessFile(pipe.toFile(), "rw");
        Files.deleteIfExists(pipe);
        reader.close();
      }
    }
  }

  private static RaftMessage receiveHeartbeat(RaftMember member, long term) throws IOException {
    PeerIdentity identity = member.getIdentity();
    RaftGroupId groupId = RaftGroupId.valueOf(UUID.fromString(identity.getGroupId()));
    AppendEntriesRequestProto request =
        AppendEntriesRequestProto.newBuilder()
            .setServerRequest(
                RaftRpcRequestProto.newBuilder()
                    .setRequestorId(RaftPeerId.valueOf("leader").toByteString())
                    .setReplyId(RaftPeerId.valueOf(identity.getPeerId()).toByteString())
                    .setRaftGroupId(RaftGroupIdProto.newBuilder().setId(groupId.toByteString())))
            .setLeaderTerm(term)
            .build();
    return member.receive(
        PeerMethods.APPEND_ENTRIES,
        RaftMessage.newBuilder().setBody(ByteString.copyFrom(request.toByteArray())).build());
  }

  /** Leads for one term, and returns the number of batches in the state. */
  private long appendBatches(int batchCount) throws IOException {
    try (RaftMember member = openMember()) {
      member.getGate().offerFloor(VoteGate.EMPTY_POSITION);
      await().atMost(Duration.ofSeconds(30)).until(() -> member.getInfo().isLeaderReady());
      for (int index = 0; index < batchCount; index++) {
        member
            .append(
                ChangeBatch.newBuilder()
                    .setBaseSequence(member.getStateMachine().getSnapshot().getSequence())
                    .addAllChanges(member.getIdentity().getInitialState().getChangesList())
                    .build())
            .join();
      }
      return member.getStateMachine().getSnapshot().getSequence();
    }
  }

  private RaftMember openMember() throws IOException {
    try (DataDirectory data = DataDirectory.open(directory)) {
      return new RaftMember(
          data,
          data.readIdentity().orElseThrow(),
          (peer, method, request) -> CompletableFuture.failedFuture(new IOException("offline")));
    }
  }

  private Path findFile(String namePattern) throws IOException {
    return listFiles(namePattern).get(0);
  }

  private List<Path> listFiles(String namePattern) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.filter(path -> path.getFileName().toString().matches(namePattern)).toList();
    }
  }
}
