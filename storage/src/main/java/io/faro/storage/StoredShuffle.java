package io.faro.storage;

import io.faro.core.ShuffleKey;

/** An inventory entry. {@code deletedBelowAttemptId} is 0 if nothing was deleted. */
public record StoredShuffle(ShuffleKey shuffle, long storedBytes, long deletedBelowAttemptId) {}
