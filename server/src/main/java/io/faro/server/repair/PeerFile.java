package io.faro.server.repair;

import com.google.protobuf.ByteString;
import io.faro.core.Durability;
import io.faro.core.runtime.Platform;
import io.faro.storage.BlockStore;
import io.faro.storage.GroupKey;
import io.faro.storage.RepairTable;
import io.faro.storage.StoredGroup;
import io.faro.storage.file.FileAccess;
import io.faro.transport.ProtoConversions;
import io.faro.transport.proto.GroupPeers;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Carries the peers of each group over a planned restart. A group that the file omits has unknown
 * peers, which costs checks but no safety, so the file is not synced.
 *
 * <p>It is a {@link KeyedFile} of length-delimited {@code GroupPeers} messages, whose key is the
 * stopped incarnation.
 */
final class PeerFile {
  private final BlockStore store;
  private final KeyedFile file;

  PeerFile(Platform platform, FileAccess files, BlockStore store) {
    this.store = store;
    this.file = new KeyedFile(platform, files, store, "peers", /* sync= */ false);
  }

  /** Gives the store the peers of the stop that it has recovered. Call it before any append. */
  CompletableFuture<?> load() {
    return file.load(
        store.getRecoveryResult().stoppedIncarnation(), this::restorePeers, Stream::findFirst);
  }

  CompletableFuture<?> save(long stopToken) {
    return file.save(stopToken, this::encodePeers);
  }

  private boolean restorePeers(ByteString content) throws IOException {
    InputStream input = content.newInput();
    for (GroupPeers entry = GroupPeers.parseDelimitedFrom(input);
        entry != null;
        entry = GroupPeers.parseDelimitedFrom(input)) {
      GroupKey group =
          new GroupKey(entry.getApplicationId(), ProtoConversions.fromProto(entry.getPlacement()));
      store.getRepairTable().removePeer(group, RepairTable.UNKNOWN_PEER_ID);
      store.getRepairTable().addPeers(group, entry.getPeerIdsList());
    }
    return true;
  }

  private ByteString encodePeers() {
    ByteString.Output output = ByteString.newOutput();
    store.scanGroups(page -> page.forEach(group -> encodeGroup(group, output)));
    return output.toByteString();
  }

  private static void encodeGroup(StoredGroup group, ByteString.Output output) {
    if (group.placement().durability() == Durability.DISK
        || group.peerIds().contains(RepairTable.UNKNOWN_PEER_ID)) {
      return;
    }
    GroupPeers entry =
        GroupPeers.newBuilder()
            .setApplicationId(group.applicationId())
            .setPlacement(ProtoConversions.toProto(group.placement()))
            .addAllPeerIds(group.peerIds())
            .build();
    if (output.size() + Integer.BYTES + entry.getSerializedSize() <= KeyedFile.MAX_CONTENT_BYTES) {
      try {
        entry.writeDelimitedTo(output);
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
