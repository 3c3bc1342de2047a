package io.faro.storage;

import io.faro.core.placement.GroupPlacement;

/** Consecutive blocks of a push payload that belong to one group. */
public record PayloadSlice(GroupPlacement placement, int byteCount) {}
