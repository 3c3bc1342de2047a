package io.faro.spark.shuffle;

/** The half-open ranges of one read. {@code endMapIndex} may exceed the map count. */
public record ReadRange(int startMapIndex, int endMapIndex, int startPartition, int endPartition) {}
