package io.faro.client.internal.read;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.faro.client.ReadRequest;
import io.faro.client.internal.connection.ServerCalls;
import io.faro.client.internal.connection.ServerLink;
import io.faro.core.ShuffleKey;
import io.faro.core.block.BlockIndex;
import io.faro.core.block.BlockRanges;
import io.faro.core.block.RangeFilter;
import io.faro.transport.Methods;
import io.faro.transport.proto.CorruptionReport;
import io.faro.transport.proto.FetchRangesRequest;
import io.faro.transport.proto.LocateRequest;
import io.faro.transport.rpc.RpcException;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One request to one server for some ranges. Confined to the client's loop. */
final class RangeFetch {
  private static final Logger LOG = LoggerFactory.getLogger(RangeFetch.class);

  final ServerLink link;
  final long startNanos;

  private final ServerCalls calls;
  private final ShuffleKey shuffle;
  private final BlockRanges ranges;
  private final int maxBytes;
  private final boolean failOnStall;
  private Runnable cancelAction = () -> {};

  RangeFetch(
      ServerCalls calls,
      ServerLink link,
      ShuffleKey shuffle,
      BlockRanges ranges,
      int maxBytes,
      boolean failOnStall,
      long startNanos) {
    this.calls = calls;
    this.link = link;
    this.shuffle = shuffle;
    this.ranges = ranges;
    this.maxBytes = maxBytes;
    this.failOnStall = failOnStall;
    this.startNanos = startNanos;
  }

  /** Runs one of the callbacks in a later task, unless the fetch is cancelled first. */
  void start(
      ReadRequest read,
      boolean expectsCached,
      Consumer<ReceivedBlocks> onSuccess,
      Consumer<RpcException> onFailure) {
    FetchRangesRequest request =
        FetchRangesRequest.newBuilder()
            .setApplicationId(shuffle.applicationId())
            .setShuffleId(shuffle.shuffleId())
            .setBlockRanges(UnsafeByteOperations.unsafeWrap(ranges.encode()))
            .setMaxBytes(maxBytes)
            .setFailOnStall(failOnStall)
            .setExpectsCached(expectsCached)
            .build();
    cancelAction =
        calls.callCancellably(
            link,
            Methods.FETCH_RANGES,
            request,
            reply -> new ReceivedBlocks(shuffle, read, reply.payload()),
            ReceivedBlocks::release,
            onSuccess,
            onFailure);
  }

  void cancel() {
    cancelAction.run();
  }

  /** Tells the server that the blocks arrived corrupt, so that it checks and repairs them. */
  void reportCorruption() {
    Consumer<RpcException> onFailure =
        failure ->
            LOG.warn("Cannot report the corrupt block to {}: {}", link, failure.getMessage());
    findEntries(
        entries ->
            calls.call(
                link,
                Methods.REPORT_CORRUPTION,
                CorruptionReport.newBuilder()
                    .setApplicationId(shuffle.applicationId())
                    .setShuffleId(shuffle.shuffleId())
                    .setBlockIndex(entries)
                    .build(),
                response -> {},
                onFailure),
        onFailure);
  }

  private void findEntries(Consumer<ByteString> onSuccess, Consumer<RpcException> onFailure) {
    LocateRequest request =
        LocateCall.newRequest(shuffle, ranges.toPartitionRanges(), ranges.toAttemptSet())
            .setFailOnStall(failOnStall)
            .setAcceptsProgress(true)
            .build();
    requestEntries(request, new RangeFilter(ranges, maxBytes), onSuccess, onFailure);
  }

  private void requestEntries(
      LocateRequest request,
      RangeFilter filter,
      Consumer<ByteString> onSuccess,
      Consumer<RpcException> onFailure) {
    cancelAction =
        calls.callCancellably(
            link,
            Methods.LOCATE,
            request,
            reply -> LocateCall.checkResponse(request, ServerCalls.discardPayload(reply)),
            page -> {},
            page -> {
              filter.addEntries(BlockIndex.decode(page.getBlockIndex().asReadOnlyByteBuffer()));
              if (filter.isComplete() || page.getNextCursor() == 0) {
                onSuccess.accept(UnsafeByteOperations.unsafeWrap(filter.getEntries().encode()));
              } else {
                LocateRequest next = request.toBuilder().setCursor(page.getNextCursor()).build();
                requestEntries(next, filter, onSuccess, onFailure);
              }
            },
            onFailure);
  }
}
