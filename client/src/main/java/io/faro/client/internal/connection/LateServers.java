package io.faro.client.internal.connection;

import io.faro.core.Address;
import io.faro.core.placement.Member;
import io.faro.transport.rpc.RpcConnection;
import java.time.Duration;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The servers at which a push or probe of any application of this client has recently been late. It
 * tells a slow or silent server from a slow client or fleet. Confined to the client's loop.
 */
public final class LateServers {
  /** A server that stays slow then delays a writer by one hedge delay in 20. */
  public static final Duration MEMORY = Duration.ofSeconds(10);

  /** A wave and a slow rack may each take 5% of the servers. */
  private static final int FLEET_DIVISOR = 10;

  /** In the order of the latest record. */
  private final Map<Address, Long> lateNanosByAddress = new LinkedHashMap<>(16, 0.75f, true);

  private @Nullable Address lateAnswerAddress;
  private long lateAnswerNanos;

  /** The last late answer of a server other than {@link #lateAnswerAddress}. */
  private long otherLateAnswerNanos;

  /** Records an answer that came so late that its server could have been taken for silent. */
  public void recordLateAnswer(ServerLink link, long nowNanos) {
    if (!link.getMember().address().equals(lateAnswerAddress)) {
      lateAnswerAddress = link.getMember().address();
      otherLateAnswerNanos = lateAnswerNanos;
    }
    lateAnswerNanos = nowNanos;
  }

  /**
   * Returns whether a server has just answered late, and another one recently. A short silence is
   * then no sign of a failure. Unlike late pushes, late answers do not result from a rack's loss.
   */
  boolean areAnswersLate(long nowNanos) {
    return nowNanos - lateAnswerNanos < RpcConnection.SILENCE_TIMEOUT.toNanos()
        && nowNanos - otherLateAnswerNanos < MEMORY.toNanos();
  }

  public void recordLatePush(ServerLink link, long nowNanos) {
    lateNanosByAddress.put(link.getMember().address(), nowNanos);
  }

  /** Returns whether more servers are late than both copies of a slice, or a wave, explain. */
  public boolean isCommon(int serverCount, long nowNanos) {
    return isCommonBeyond(List.of(), serverCount, nowNanos);
  }

  /** As {@link #isCommon}, but does not count the {@code excluded} servers. */
  boolean isCommonBeyond(List<Member> excluded, int serverCount, long nowNanos) {
    Iterator<Long> lateNanos = lateNanosByAddress.values().iterator();
    while (lateNanos.hasNext() && nowNanos - lateNanos.next() >= MEMORY.toNanos()) {
      lateNanos.remove();
    }
    int lateCount = lateNanosByAddress.size();
    for (Member member : excluded) {
      lateCount -= lateNanosByAddress.containsKey(member.address()) ? 1 : 0;
    }
    return lateCount > Math.max(2, serverCount / FLEET_DIVISOR);
  }
}
