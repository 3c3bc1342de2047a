package io.faro.transport.rpc;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.MessageLite;
import com.google.protobuf.Parser;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A one-way message from a listener to a connected peer.
 *
 * @param id part of the wire format: never change or reuse one
 */
public record Notification<M extends MessageLite>(int id, Supplier<Parser<M>> parser) {
  /** Returns a listener that passes this notification to {@code consumer} and ignores others. */
  public Listener newListener(Consumer<M> consumer) {
    return (notificationId, message) -> {
      if (notificationId == id) {
        consumer.accept(parser.get().parseFrom(message));
      }
    };
  }

  /** Receives a connection's notifications on its I/O thread, in order with its responses. */
  public interface Listener {
    Listener NONE = (notificationId, message) -> {};

    void onNotification(int notificationId, byte[] message) throws InvalidProtocolBufferException;
  }

  Frame toFrame(M message) {
    return Frame.of(Frame.NOTIFICATION, id, 0, message);
  }
}
