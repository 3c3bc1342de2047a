package io.faro.transport.net;

import static org.awaitility.Awaitility.await;

import io.faro.core.Address;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.net.InetAddress;
import java.net.Socket;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DirectReadAllocatorTest {
  private final AtomicInteger receivedBytes = new AtomicInteger();

  @Test
  void deliversBytesThatStayBelowTheLowWaterMark() throws IOException {
    try (NettyNetwork network = new NettyNetwork(1, Tls.DISABLED)) {
      Address address =
          network.listen(new Address("127.0.0.1", 0), stream -> new Receiver()).getAddress();
      try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), address.port())) {
        for (int byteCount = 1; byteCount <= 5; byteCount++) {
          socket.getOutputStream().write(0);
          int expectedBytes = byteCount;
          await().until(() -> receivedBytes.get() == expectedBytes);
        }
      }
    }
  }

  /** Always expects another mebibyte. */
  private final class Receiver implements StreamHandler {
    @Override
    public void onBytes(ByteBuf bytes) {
      receivedBytes.addAndGet(bytes.readableBytes());
    }

    @Override
    public ByteBuf acquireReadBuffer() {
      return Unpooled.directBuffer(1 << 20);
    }

    @Override
    public void onClosed(String reason) {}
  }
}
