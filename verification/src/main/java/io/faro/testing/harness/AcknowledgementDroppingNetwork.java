package io.faro.testing.harness;

import io.faro.core.Address;
import io.faro.transport.net.ByteStream;
import io.faro.transport.net.Network;
import io.faro.transport.net.StreamHandler;
import io.netty.buffer.ByteBuf;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * A client's network that discards arriving bytes and closes their connection. The server has then
 * applied the requests that the bytes answer, and the client cannot know it.
 */
public final class AcknowledgementDroppingNetwork extends ForwardingNetwork {
  /** The challenge and the welcome. */
  private static final int HANDSHAKE_READ_COUNT = 2;

  private final BooleanSupplier dropDecision;

  /** {@code dropDecision} is asked at each arrival after the handshake, on any thread. */
  public AcknowledgementDroppingNetwork(Network delegate, BooleanSupplier dropDecision) {
    super(delegate);
    this.dropDecision = dropDecision;
  }

  @Override
  public void connect(Address address, Function<ByteStream, StreamHandler> handlerFactory) {
    delegate.connect(address, stream -> new Connection(stream).attachHandler(handlerFactory));
  }

  private final class Connection extends ForwardingConnection {
    private long readCount;
    private boolean dropping;

    Connection(ByteStream stream) {
      super(stream);
    }

    @Override
    public void onBytes(ByteBuf bytes) {
      dropping |= ++readCount > HANDSHAKE_READ_COUNT && dropDecision.getAsBoolean();
      if (dropping) {
        super.close();
      } else {
        super.onBytes(bytes);
      }
    }
  }
}
