package io.faro.spark.memory;

import io.faro.core.Hashing;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import org.apache.spark.memory.TaskMemoryManager;
import org.apache.spark.storage.BlockManager;

/**
 * Gives a task's memory requests ids that its recomputation repeats. Requests are numbered for each
 * call site, because some occur in only one attempt: those of a thread that feeds a Python worker,
 * of another shuffle reader or writer, or of the computation of a block that is cached afterwards.
 * Not thread-safe.
 */
final class RequestIds {
  private static final StackWalker WALKER =
      StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE);

  private static final Set<String> FORWARDING_PACKAGES =
      Set.of(TaskMemoryManager.class.getPackageName(), RequestIds.class.getPackageName());

  private final Long2IntOpenHashMap requestCountsBySite = new Long2IntOpenHashMap();

  /** Returns the id of the request that the current thread is making. */
  long createId(long byteCount) {
    long site = hashCallSite();
    return Hashing.combine(Hashing.combine(site, requestCountsBySite.addTo(site, 1)), byteCount);
  }

  /** Hashes the requesting class, and how deeply the call is nested in the filling of caches. */
  private static long hashCallSite() {
    List<Class<?>> callers =
        WALKER.walk(
            frames ->
                frames
                    .<Class<?>>map(StackWalker.StackFrame::getDeclaringClass)
                    .dropWhile(caller -> FORWARDING_PACKAGES.contains(caller.getPackageName()))
                    .toList());
    return Hashing.combine(
        callers.get(0).getName().hashCode(), Collections.frequency(callers, BlockManager.class));
  }
}
