package io.faro.server.request;

import io.faro.core.runtime.Futures;
import io.faro.storage.MetadataLimitException;
import io.faro.storage.StorageException;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.RpcException;

/** Converts the failures of futures. */
public final class Failures {
  private Failures() {}

  /**
   * Returns the error of a request. A storage failure tells the client to try another server,
   * unless its application is the cause.
   */
  public static RpcException toRpcException(Throwable failure) {
    return Futures.unwrapFailure(failure) instanceof StorageException storageFailure
        ? new RpcException(
            storageFailure instanceof MetadataLimitException
                ? ErrorCode.ERROR_CODE_QUOTA_EXCEEDED
                : ErrorCode.ERROR_CODE_UNAVAILABLE,
            Futures.describeFailure(storageFailure))
        : RpcException.from(failure);
  }
}
