package io.faro.testing.history;

import com.google.protobuf.InvalidProtocolBufferException;
import io.faro.core.Address;
import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockFormat;
import io.faro.testing.harness.ForwardingConnection;
import io.faro.testing.harness.ForwardingNetwork;
import io.faro.testing.history.Event.Acknowledgement;
import io.faro.testing.history.FrameSplitter.Frame;
import io.faro.transport.Methods;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.Network;
import io.faro.transport.net.StreamHandler;
import io.faro.transport.proto.PushRequest;
import io.faro.transport.proto.PushResponse;
import io.faro.transport.proto.PushSlice;
import io.faro.transport.proto.Welcome;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * A client's network that records which servers acknowledged each pushed block, so that the check
 * of "saved" does not rely on the client's own accounting. Thread-safe.
 */
public final class AcknowledgementTap extends ForwardingNetwork {
  private record BlockId(int partition, int sequence) {}

  private record Holders(List<Integer> serverIds, boolean synced) {}

  private record SentBlock(Block block, int sliceIndex, boolean sync, int forwardServerId) {}

  private static final class Block {
    final Set<Integer> serverIds = new TreeSet<>();
    final Map<Integer, Long> firstSendNanosByServerId = new HashMap<>();
    OptionalLong savedNanos = OptionalLong.empty();
    boolean pushedSinceSaved;
    int byteCount;
    boolean synced;
  }

  private final Map<ShuffleKey, Map<Long, Map<BlockId, Block>>> blocks = new HashMap<>();
  private final LongSupplier nanoClock;

  public AcknowledgementTap(Network delegate, LongSupplier nanoClock) {
    super(delegate);
    this.nanoClock = nanoClock;
  }

  /** Returns the times so far of every block that was pushed. */
  public synchronized List<PushedBlock> listPushedBlocks() {
    List<PushedBlock> pushedBlocks = new ArrayList<>();
    blocks.forEach(
        (shuffle, attempts) ->
            attempts.forEach(
                (attemptId, attemptBlocks) -> {
                  for (Block block : attemptBlocks.values()) {
                    pushedBlocks.add(
                        new PushedBlock(
                            shuffle,
                            attemptId,
                            block.byteCount,
                            Map.copyOf(block.firstSendNanosByServerId),
                            block.savedNanos));
                  }
                }));
    return pushedBlocks;
  }

  /** Returns the acknowledgements so far of every block that the attempt has pushed. */
  public synchronized List<Acknowledgement> getAcknowledgements(
      ShuffleKey shuffle, long attemptId) {
    Map<Holders, List<Block>> blocksByHolders = new LinkedHashMap<>();
    for (Block block : getBlocks(shuffle, attemptId).values()) {
      Holders holders = new Holders(List.copyOf(block.serverIds), block.synced);
      blocksByHolders.computeIfAbsent(holders, key -> new ArrayList<>()).add(block);
    }
    List<Acknowledgement> acknowledgements = new ArrayList<>();
    blocksByHolders.forEach(
        (holders, group) -> {
          long byteCount = group.stream().mapToLong(block -> block.byteCount).sum();
          acknowledgements.add(
              new Acknowledgement(holders.serverIds(), holders.synced(), group.size(), byteCount));
        });
    return acknowledgements;
  }

  /** Frees the records of a shuffle that is no longer written. */
  public synchronized void removeShuffle(ShuffleKey shuffle) {
    blocks.remove(shuffle);
  }

  @Override
  public void connect(Address address, Function<ByteStream, StreamHandler> handlerFactory) {
    delegate.connect(address, stream -> new Connection(stream).attachHandler(handlerFactory));
  }

  private Map<BlockId, Block> getBlocks(ShuffleKey shuffle, long attemptId) {
    return blocks
        .computeIfAbsent(shuffle, key -> new HashMap<>())
        .computeIfAbsent(attemptId, key -> new LinkedHashMap<>());
  }

  private synchronized List<SentBlock> recordPush(
      PushRequest request, ByteBuffer payload, int serverId) {
    long nowNanos = nanoClock.getAsLong();
    List<SentBlock> sentBlocks = new ArrayList<>();
    int offset = 0;
    for (int sliceIndex = 0; sliceIndex < request.getSlicesCount(); sliceIndex++) {
      PushSlice slice = request.getSlices(sliceIndex);
      ShuffleKey shuffle =
          new ShuffleKey(request.getApplicationId(), slice.getPlacement().getShuffleId());
      int end = offset + slice.getByteCount();
      for (; offset < end; offset += BlockFormat.getBlockLength(payload, offset)) {
        BlockId id =
            new BlockId(
                BlockFormat.getPartition(payload, offset),
                BlockFormat.getSequence(payload, offset));
        Block block =
            getBlocks(shuffle, BlockFormat.getAttemptId(payload, offset))
                .computeIfAbsent(id, key -> new Block());
        block.byteCount = BlockFormat.getPayloadLength(payload, offset);
        // A writer repeats a block whose earlier acknowledgements it no longer trusts.
        block.pushedSinceSaved = true;
        block.firstSendNanosByServerId.putIfAbsent(serverId, nowNanos);
        if (slice.getForwardServerId() != 0) {
          block.firstSendNanosByServerId.putIfAbsent(slice.getForwardServerId(), nowNanos);
        }
        sentBlocks.add(
            new SentBlock(block, sliceIndex, request.getSync(), slice.getForwardServerId()));
      }
    }
    return sentBlocks;
  }

  private synchronized void recordResponse(
      List<SentBlock> sentBlocks, PushResponse response, int serverId) {
    for (SentBlock sent : sentBlocks) {
      if (!response.getDeletedSliceIndexesList().contains(sent.sliceIndex())) {
        sent.block().serverIds.add(serverId);
        sent.block().synced |= sent.sync();
        if (response.getForwardedSliceIndexesList().contains(sent.sliceIndex())) {
          sent.block().serverIds.add(sent.forwardServerId());
        }
        if (sent.block().pushedSinceSaved
            && (sent.block().synced || sent.block().serverIds.size() >= 2)) {
          sent.block().pushedSinceSaved = false;
          sent.block().savedNanos = OptionalLong.of(nanoClock.getAsLong());
        }
      }
    }
  }

  /** Observes both directions of one connection. Confined to the stream's loop. */
  private final class Connection extends ForwardingConnection {
    private final FrameSplitter sentFrames = new FrameSplitter(this::onFrameSent);
    private final FrameSplitter receivedFrames = new FrameSplitter(this::onFrameReceived);
    private final Map<Integer, List<SentBlock>> pushesByRequestId = new HashMap<>();
    private boolean challengeReceived;
    private int serverId;

    Connection(ByteStream stream) {
      super(stream);
    }

    private void onFrameSent(Frame frame) throws InvalidProtocolBufferException {
      if (frame.kind() == FrameSplitter.REQUEST && frame.methodId() == Methods.PUSH.id()) {
        pushesByRequestId.put(
            frame.requestId(),
            recordPush(PushRequest.parseFrom(frame.header()), frame.payload(), serverId));
      }
    }

    private void onFrameReceived(Frame frame) throws InvalidProtocolBufferException {
      if (frame.kind() == FrameSplitter.HANDSHAKE) {
        serverId = challengeReceived ? Welcome.parseFrom(frame.header()).getServerId() : 0;
        challengeReceived = true;
      } else if (frame.kind() == FrameSplitter.ERROR) {
        pushesByRequestId.remove(frame.requestId());
      } else if (frame.kind() == FrameSplitter.RESPONSE) {
        List<SentBlock> sentBlocks = pushesByRequestId.remove(frame.requestId());
        if (sentBlocks != null) {
          recordResponse(sentBlocks, PushResponse.parseFrom(frame.header()), serverId);
        }
      }
    }

    @Override
    public CompletableFuture<Void> write(ByteBuf... buffers) {
      for (ByteBuf buffer : buffers) {
        sentFrames.append(buffer);
      }
      return super.write(buffers);
    }

    @Override
    public void onBytes(ByteBuf bytes) {
      receivedFrames.append(bytes);
      super.onBytes(bytes);
    }
  }
}
