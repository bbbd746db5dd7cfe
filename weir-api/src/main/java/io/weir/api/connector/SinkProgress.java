package io.weir.api.connector;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a destination records with a shard's output.
 *
 * @param jobSequence that of the job that owns the shard
 * @param attempt the last attempt of that job to claim the shard
 * @param sequence the number of the last published chunk, or 0
 * @param metadata from {@link ShardClaim#createMetadata} of that job's last claim
 */
public record SinkProgress(
    long jobSequence, int attempt, long sequence, @Nullable String metadata) {
  /** Accepts null for {@code metadata}, which the stored progress of release 0.2.0 lacks. */
  public SinkProgress {
    metadata = Objects.requireNonNullElse(metadata, "");
  }

  /** Creates progress without metadata. */
  public SinkProgress(long jobSequence, int attempt, long sequence) {
    this(jobSequence, attempt, sequence, "");
  }

  /** Returns this progress after the publication of the chunks up to {@code lastSequence}. */
  public SinkProgress withSequence(long lastSequence) {
    return new SinkProgress(jobSequence, attempt, lastSequence, metadata);
  }

  /** Returns the metadata, or "" if there is none. */
  @Override
  public String metadata() {
    return Objects.requireNonNull(metadata);
  }
}
