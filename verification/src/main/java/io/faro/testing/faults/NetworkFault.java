package io.faro.testing.faults;

import io.faro.cli.local.LocalNode;
import java.util.List;

/**
 * What a {@link FaultyNetwork} does to the connections of its process.
 *
 * @param peers the addresses whose outgoing connections are affected; if empty, every outgoing and
 *     accepted connection is
 */
record NetworkFault(Type type, List<String> peers) {
  static final NetworkFault NONE = new NetworkFault(Type.NONE, List.of());

  enum Type {
    NONE,
    /** Sent bytes arrive only after the fault ends, as TCP retransmits them. */
    BLOCK_SENT,
    BLOCK_RECEIVED,
    BLOCK_BOTH,
    /**
     * Some received bytes are replaced by a reset, so the peer acted but the caller cannot know.
     */
    LOSE_RESPONSES,
    /** Some sent and received buffers have one bit flipped. */
    FLIP_BITS
  }

  static NetworkFault ofPeers(Type type, List<LocalNode> peers) {
    return new NetworkFault(
        type, peers.stream().map(peer -> peer.getAddress().toString()).toList());
  }

  /** Returns the fault of a connection to {@code peer}, which is empty if it was accepted. */
  Type getType(String peer) {
    return peers.isEmpty() || peers.contains(peer) ? type : Type.NONE;
  }
}
