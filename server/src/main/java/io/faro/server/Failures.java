package io.faro.server;

import io.faro.storage.StorageException;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.rpc.RpcException;
import java.util.concurrent.CompletionException;

/** Converts the failures of futures. */
final class Failures {
  private Failures() {}

  /** Returns the error of a request. A storage failure tells the client to try another server. */
  static RpcException toRpcException(Throwable failure) {
    return unwrap(failure) instanceof StorageException storageFailure
        ? new RpcException(ErrorCode.ERROR_CODE_UNAVAILABLE, describe(storageFailure))
        : RpcException.from(failure);
  }

  /** Returns the message of {@code failure}, which is never empty. */
  static String describe(Throwable failure) {
    Throwable cause = unwrap(failure);
    String message = cause.getMessage();
    return message == null || message.isEmpty() ? cause.toString() : message;
  }

  static Throwable unwrap(Throwable failure) {
    Throwable cause = failure.getCause();
    return failure instanceof CompletionException && cause != null ? unwrap(cause) : failure;
  }
}
