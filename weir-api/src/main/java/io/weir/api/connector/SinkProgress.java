package io.weir.api.connector;

/**
 * What a destination records with a shard's output.
 *
 * @param jobSequence that of the job that owns the shard
 * @param attempt the last attempt of that job to claim the shard
 * @param sequence the number of that job's last published chunk, or 0
 */
public record SinkProgress(long jobSequence, int attempt, long sequence) {}
