package io.faro.core;

/** Identifies a shuffle in a cluster. */
public record ShuffleKey(long applicationId, int shuffleId) {}
