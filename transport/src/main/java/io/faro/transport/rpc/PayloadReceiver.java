package io.faro.transport.rpc;

import io.netty.buffer.ByteBuf;

/** Receives an admitted payload. Exactly one of the methods returns, on the I/O thread. */
public interface PayloadReceiver {
  /** Takes ownership of the contiguous {@code payload}. */
  void onPayload(ByteBuf payload);

  /** Called if the connection ends before the payload is complete. */
  void onAborted();

  /** Called if the payload cannot be allocated. If it returns, the payload is discarded. */
  default void onOutOfMemory(OutOfMemoryError error) {
    throw error;
  }
}
