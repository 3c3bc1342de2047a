package io.faro.transport.rpc;

import io.faro.core.runtime.Futures;
import io.faro.transport.proto.ErrorCode;
import io.faro.transport.proto.RpcError;

/** The failure of a request, reported by the peer or by the connection. It has no stack trace. */
public final class RpcException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  private final RpcError error;
  private final boolean lacksSocket;

  public RpcException(ErrorCode code, String message) {
    this(RpcError.newBuilder().setCode(code).setMessage(message).build());
  }

  public RpcException(RpcError error) {
    this(error, false);
  }

  private RpcException(RpcError error, boolean lacksSocket) {
    super(error.getMessage(), null, false, false);
    this.error = error;
    this.lacksSocket = lacksSocket;
  }

  static RpcException ofConnectionFailure(String message, boolean lacksSocket) {
    return new RpcException(
        RpcError.newBuilder()
            .setCode(ErrorCode.ERROR_CODE_CONNECTION_FAILED)
            .setMessage(message)
            .build(),
        lacksSocket);
  }

  /**
   * Converts any failure of a handler or future. An {@link IllegalArgumentException} becomes {@code
   * INVALID_ARGUMENT}, an {@link Error} {@code LOCAL_FAILURE}, and other types become {@code
   * INTERNAL}.
   */
  public static RpcException from(Throwable failure) {
    Throwable cause = Futures.unwrapFailure(failure);
    if (cause instanceof RpcException rpcException) {
      return rpcException;
    }
    if (cause instanceof Error) {
      return new RpcException(ErrorCode.ERROR_CODE_LOCAL_FAILURE, "this process threw " + cause);
    }
    return cause instanceof IllegalArgumentException && cause.getMessage() != null
        ? new RpcException(ErrorCode.ERROR_CODE_INVALID_ARGUMENT, cause.getMessage())
        : new RpcException(ErrorCode.ERROR_CODE_INTERNAL, cause.toString());
  }

  public ErrorCode getCode() {
    return error.getCode();
  }

  /** Returns whether this process could not create a socket, which says nothing about the peer. */
  public boolean lacksSocket() {
    return lacksSocket;
  }

  public RpcError getError() {
    return error;
  }
}
