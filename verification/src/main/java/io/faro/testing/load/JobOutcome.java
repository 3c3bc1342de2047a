package io.faro.testing.load;

import java.io.Serializable;
import org.jspecify.annotations.Nullable;

/**
 * What an engine observed of a job that ran to its end.
 *
 * @param wrongAnswerCount the number of partitions that differed from their generator
 * @param byteCount the number of bytes that the reducers received
 * @param statistics null if the engine cannot observe its shuffle client
 */
public record JobOutcome(
    int wrongAnswerCount,
    int recomputedMapCount,
    long byteCount,
    @Nullable TransferStatistics statistics)
    implements Serializable {}
