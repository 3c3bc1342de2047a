package io.faro.spark.shuffle;

import io.faro.client.FaroClient;
import io.faro.spark.codec.ChunkFormat;
import org.apache.spark.TaskContext;
import org.apache.spark.serializer.Serializer;

/** What one task needs to write or read one shuffle. */
public record TaskShuffle(
    FaroClient client,
    ChunkFormat format,
    FaroShuffleHandle handle,
    Serializer serializer,
    TaskContext context) {}
