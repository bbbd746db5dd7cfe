package io.weir.runtime.operator.sink;

import io.weir.protocol.job.AttemptReport.SinkReport;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** When a shard has last published, and since when its committed output waits. Not thread-safe. */
final class PublicationTimes {
  private record Commit(long lastSequence, long timeNanos) {}

  /** Each has a staged chunk of its own, which bounds their number. */
  private final ArrayDeque<Commit> unpublishedCommits = new ArrayDeque<>();

  private long committedSequence;
  private @Nullable Long publicationNanos;

  PublicationTimes(long publishedSequence) {
    committedSequence = publishedSequence;
  }

  void recordCommit(long lastSequence, long nowNanos) {
    if (lastSequence > committedSequence) {
      committedSequence = lastSequence;
      unpublishedCommits.add(new Commit(lastSequence, nowNanos));
    }
  }

  /** Call it only if {@code publishedSequence} has increased. */
  void recordPublication(long publishedSequence, long nowNanos) {
    publicationNanos = nowNanos;
    committedSequence = Math.max(committedSequence, publishedSequence);
    while (unpublishedCommits.peek() instanceof Commit oldest
        && oldest.lastSequence() <= publishedSequence) {
      unpublishedCommits.remove();
    }
  }

  SinkReport createReport(long nowNanos) {
    Commit oldest = unpublishedCommits.peek();
    return new SinkReport(
        publicationNanos == null
            ? null
            : TimeUnit.NANOSECONDS.toMillis(nowNanos - publicationNanos),
        oldest == null ? 0 : TimeUnit.NANOSECONDS.toMillis(nowNanos - oldest.timeNanos()));
  }
}
