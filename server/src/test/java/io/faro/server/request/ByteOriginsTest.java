package io.faro.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.faro.core.ShuffleKey;
import io.faro.server.request.ByteOrigins.Origin;
import io.faro.storage.StoredShuffle;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

class ByteOriginsTest {
  private static final ShuffleKey SHUFFLE = new ShuffleKey(1, 0);

  private final ByteOrigins origins = new ByteOrigins();

  @Test
  void shuffleThatIsDeletedAndWrittenAgainBetweenListingsHasNoCopies() {
    origins.addBytes(SHUFFLE, new Origin(40, 0));
    origins.addBytes(SHUFFLE, new Origin(0, 50));
    assertThat(listOrigins(100, 0)).containsExactly(new Origin(40, 50));

    origins.addBytes(SHUFFLE, new Origin(0, 70));
    assertThat(listOrigins(70, 1)).containsExactly(new Origin(0, 70));
  }

  @Test
  void copiesAreDeletedWithTheEarlierAttempts() {
    origins.addBytes(SHUFFLE, new Origin(40, 60));
    assertThat(listOrigins(100, 0)).containsExactly(new Origin(40, 60));
    origins.addBytes(SHUFFLE, new Origin(0, 70));
    assertThat(listOrigins(170, 0)).containsExactly(new Origin(40, 130));

    assertThat(listOrigins(150, 1)).containsExactly(new Origin(40, 110));
    assertThat(listOrigins(70, 2)).containsExactly(new Origin(0, 70));
  }

  @Test
  void listingDuringAnAppendHasItsOrigin() throws Exception {
    FutureTask<List<Origin>> listing = new FutureTask<>(() -> listOrigins(40, 0));
    Thread thread = new Thread(listing);
    origins.runAppend(
        () -> {
          thread.start();
          while (!listing.isDone() && thread.getState() != Thread.State.WAITING) {
            LockSupport.parkNanos(1_000_000);
          }
          origins.addBytes(SHUFFLE, new Origin(40, 0));
          return true;
        });

    assertThat(listing.get()).containsExactly(new Origin(40, 0));
  }

  private List<Origin> listOrigins(long storedBytes, long deletedBelowAttemptId) {
    List<Origin> listed = new ArrayList<>();
    origins.listShuffles(
        () -> List.of(new StoredShuffle(SHUFFLE, storedBytes, deletedBelowAttemptId)),
        (stored, origin) -> listed.add(origin));
    return listed;
  }
}
