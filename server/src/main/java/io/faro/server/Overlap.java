package io.faro.server;

import io.faro.core.Predecessor;
import io.faro.core.Successor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The processes that run before, beside and after a server on the same data directories.
 *
 * @param predecessor null unless the server takes over from a running process
 * @param successor null if no supervisor would start one
 * @param portSharing sets whether those processes may listen on this one's ports
 * @param followsCrash whether the server's supervisor has started it after a crash
 * @param bootId the kernel's id of this boot of the host; empty if unknown
 */
public record Overlap(
    @Nullable Predecessor predecessor,
    @Nullable Successor successor,
    Consumer<Boolean> portSharing,
    boolean followsCrash,
    String bootId) {
  public static final Overlap NONE = new Overlap(null, null, shared -> {}, false, "");
}
