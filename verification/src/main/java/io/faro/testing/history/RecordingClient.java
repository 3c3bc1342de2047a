package io.faro.testing.history;

import io.faro.client.ClientSettings;
import io.faro.client.FaroClient;
import io.faro.core.runtime.EventLoop;
import io.faro.core.runtime.Platform;
import io.faro.transport.net.Network;

/** A client whose acknowledgements are observed on the wire. It stands for one executor. */
public record RecordingClient(FaroClient client, AcknowledgementTap tap) {
  public static RecordingClient create(
      Platform platform, Network network, EventLoop loop, ClientSettings settings) {
    AcknowledgementTap tap = new AcknowledgementTap(network, platform::getNanoTime);
    return new RecordingClient(new FaroClient(platform, tap, loop, settings), tap);
  }
}
