package io.faro.server.flow;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.server.flow.MemoryBudget.Reservation;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class MemoryBudgetTest {
  private static final int MIB = 1 << 20;
  private static final Duration MAX_WAIT = Duration.ofSeconds(10);

  private final ManualClock clock = new ManualClock();
  private final MemoryBudget budget =
      new MemoryBudget(
          clock, MemoryBudget.newFixedPool(256L * MIB), new Headroom(8, 25L * MIB), MAX_WAIT);
  private final Deque<Reservation> granted = new ArrayDeque<>();

  @Test
  void servesTenThousandWritersWithinTheCapacity() {
    List<CompletableFuture<Reservation>> requests = new ArrayList<>();
    for (int writer = 0; writer < 10_000; writer++) {
      requests.add(request(writer % 50));
    }

    while (!granted.isEmpty()) {
      assertThat(budget.getReservedBytes()).isLessThanOrEqualTo(256L * MIB);
      granted.removeFirst().release();
    }

    assertThat(requests)
        .allMatch(request -> request.isDone() && !request.isCompletedExceptionally());
    assertThat(budget.getReservedBytes()).isZero();
  }

  @Test
  void greedyApplicationLeavesHeadroomAndConvergesToAnEqualShare() {
    for (int writer = 0; writer < 10_000; writer++) {
      request(1);
    }
    assertThat(granted.size()).isBetween(220, 230);
    assertThat(request(2)).isCompleted();
    for (int writer = 0; writer < 2_000; writer++) {
      request(2);
    }

    for (int flushCount = 0; flushCount < 1_000; flushCount++) {
      granted.removeFirst().release();
    }

    assertThat(granted.stream().filter(reservation -> reservation.covers(2, MIB)).count())
        .isBetween(granted.size() / 2L - 2, granted.size() / 2L + 2);
  }

  @Test
  void manyGreedyApplicationsLeaveTheReserveToUrgentRequestsAndSmallApplications() {
    for (int writer = 0; writer < 1_000; writer++) {
      request(writer % 20);
    }
    assertThat(granted).hasSize(231);

    assertThat(budget.tryReserve(99, MIB, false)).isNotNull();
    assertThat(budget.tryReserve(1, MIB, false)).isNull();
    assertThat(budget.tryReserve(1, 20L * MIB, true)).isNotNull();
  }

  @Test
  void largeApplicationsTakeTurnsWhileTheLargestOneIsNotFlushed() {
    budget.tryReserve(1, 100L * MIB, false);
    for (int writer = 0; writer < 1_000; writer++) {
      request(2 + writer % 4);
    }
    CompletableFuture<Reservation> ofLargest = request(1);

    for (int flushCount = 0; flushCount < 5; flushCount++) {
      granted.removeFirst().release();
    }

    assertThat(ofLargest).isCompleted();
  }

  @Test
  void aStreamOfSmallApplicationsDoesNotStarveALargeOneThatIsNeverFlushed() {
    budget.tryReserve(1, 10L * MIB, false);
    for (int applicationId = 2; applicationId < 248; applicationId++) {
      request(applicationId);
    }
    CompletableFuture<Reservation> ofLarge = request(1);

    // 25 MiB may overtake it, and it needs 26 MiB of free memory.
    for (int flushCount = 0; flushCount < 51; flushCount++) {
      request(1_000 + flushCount);
      granted.removeFirst().release();
      assertThat(granted.getLast().covers(1_000 + flushCount, MIB)).isEqualTo(flushCount < 25);
    }

    assertThat(ofLarge).isCompleted();
  }

  @Test
  void refillsTheReserveWithHalfOfTheFreedMemory() {
    for (int writer = 0; writer < 1_000; writer++) {
      request(writer % 20);
    }
    budget.tryReserve(1, 20L * MIB, true);
    List<Long> reservedMebibytes = new ArrayList<>();

    for (int flushCount = 1; flushCount <= 60; flushCount++) {
      granted.removeFirst().release();
      if (flushCount % 20 == 0) {
        reservedMebibytes.add(budget.getReservedBytes() / MIB);
      }
    }

    assertThat(reservedMebibytes).containsExactly(241L, 231L, 231L);
  }

  @Test
  void servesAnUrgentRequestBeforeEarlierOnes() {
    Reservation all = budget.tryReserve(1, 256L * MIB, false);
    CompletableFuture<Reservation> ordinary = request(2);
    CompletableFuture<Reservation> urgent = budget.reserve(3, MIB, true, 0, () -> true);

    all.shrinkTo(255L * MIB);

    assertThat(urgent).isCompleted();
    assertThat(ordinary).isNotDone();
  }

  @Test
  void smallRequestsLeaveFreedMemoryToAWaitingUrgentOne() {
    Reservation all = budget.tryReserve(1, 256L * MIB, false);
    CompletableFuture<Reservation> urgent = budget.reserve(3, 2L * MIB, true, 0, () -> true);
    CompletableFuture<Reservation> ordinary = request(2);

    all.shrinkTo(255L * MIB);
    assertThat(ordinary).isNotDone();
    assertThat(budget.tryReserve(4, 1, false)).isNull();

    all.shrinkTo(253L * MIB);
    assertThat(urgent).isCompleted();
    assertThat(ordinary).isCompleted();
  }

  @Test
  void smallRequestDoesNotOvertakeAWaitingOneOfItsApplication() {
    budget.tryReserve(1, 200L * MIB, false);
    CompletableFuture<Reservation> large = budget.reserve(1, 100L * MIB, false, 0, () -> true);

    assertThat(large).isNotDone();
    assertThat(budget.tryReserve(1, 1, false)).isNull();
  }

  @Test
  void failsAbandonedOverdueAndExcessRequests() {
    budget.tryReserve(1, 256L * MIB, false);
    CompletableFuture<Reservation> abandoned = budget.reserve(1, MIB, false, 0, () -> false);
    CompletableFuture<Reservation> overdue = budget.reserve(1, MIB, false, 30 * MIB, () -> true);

    assertThat(budget.reserve(1, MIB, false, 30 * MIB, () -> true)).isCompletedExceptionally();
    assertThat(budget.reserve(2, MIB, false, MIB, () -> true)).isNotDone();
    budget.expireWaiters();
    assertThat(abandoned).isCompletedExceptionally();
    assertThat(overdue).isNotDone();
    clock.advance(MAX_WAIT);
    budget.expireWaiters();
    assertThat(overdue).isCompletedExceptionally();
  }

  private CompletableFuture<Reservation> request(long applicationId) {
    CompletableFuture<Reservation> result =
        budget.reserve(applicationId, MIB, false, 0, () -> true);
    result.thenAccept(granted::add);
    return result;
  }
}
