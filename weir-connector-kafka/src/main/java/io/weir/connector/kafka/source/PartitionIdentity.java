package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.BatchSignature;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the log of a partition up to a position. Checkpoints store its text.
 *
 * @param topicId zero if unknown
 * @param startOffset where a first read starts, or -1 for the log start at that time
 * @param lastBatch the batch that has the offset before the position, if known
 * @param bound null in the text of release 0.2.0
 * @param group the consumer group that gets the position, or null in the text of release 0.2.0
 * @param groupOffset an offset that the group is known to have reached, or -1
 * @param endSample null in the text of release 0.2.0
 */
public record PartitionIdentity(
    Uuid topicId,
    long startOffset,
    @Nullable BatchSignature lastBatch,
    @Nullable TimestampBound bound,
    @Nullable String group,
    long groupOffset,
    @Nullable EndSample endSample) {
  public static final PartitionIdentity UNKNOWN =
      new PartitionIdentity(Uuid.ZERO_UUID, -1, null, null, null, -1, null);

  /**
   * No batch from {@code startOffset} to the position had a timestamp above {@code maxTimestamp}.
   */
  record TimestampBound(long startOffset, long maxTimestamp) {}

  /**
   * The last stable offset was at most {@code offset} at the wall-clock {@code timeMillis}, and
   * {@code delete.retention.ms} was {@code retentionMillis}. The start of a first read also counts
   * as a sample.
   *
   * @param hasPassedGap true if a source without a key decoder has passed a gap after this sample
   *     had expired
   */
  public record EndSample(
      long offset, long timeMillis, long retentionMillis, boolean hasPassedGap) {
    EndSample(long offset, long timeMillis, long retentionMillis) {
      this(offset, timeMillis, retentionMillis, false);
    }

    EndSample withMaxRetention(long millis) {
      return new EndSample(offset, timeMillis, Math.min(retentionMillis, millis), hasPassedGap);
    }
  }

  public static PartitionIdentity parseText(String text) {
    if (text.isEmpty()) {
      return UNKNOWN;
    }
    String[] fields = text.split(" ", 9);
    // The group's name may have any character, so later additions extend the first field.
    String[] header = fields[0].split(",", -1);
    String[] start = header[0].split("@", -1);
    return new PartitionIdentity(
        Uuid.fromString(start[0]),
        start.length < 2 ? -1 : Long.parseLong(start[1]),
        fields.length == 1
            ? null
            : new BatchSignature(
                Integer.parseInt(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseLong(fields[3]),
                Integer.parseInt(fields[4]),
                Long.parseLong(fields[5])),
        fields.length < 8
            ? null
            : new TimestampBound(Long.parseLong(fields[6]), Long.parseLong(fields[7])),
        fields.length < 9 ? null : fields[8],
        header.length < 2 ? -1 : Long.parseLong(header[1]),
        header.length < 5
            ? null
            : new EndSample(
                Long.parseLong(header[2]),
                Long.parseLong(header[3]),
                Long.parseLong(header[4]),
                header.length > 5 && Boolean.parseBoolean(header[5])));
  }

  public PartitionIdentity withTopicId(Uuid id) {
    return new PartitionIdentity(id, startOffset, lastBatch, bound, group, groupOffset, endSample);
  }

  public PartitionIdentity withStartOffset(long offset) {
    return new PartitionIdentity(topicId, offset, lastBatch, bound, group, groupOffset, endSample);
  }

  PartitionIdentity withGroup(String name) {
    return new PartitionIdentity(topicId, startOffset, lastBatch, bound, name, -1, endSample);
  }

  PartitionIdentity withGroupOffset(long offset) {
    return new PartitionIdentity(topicId, startOffset, lastBatch, bound, group, offset, endSample);
  }

  public PartitionIdentity withEndSample(@Nullable EndSample sample) {
    return new PartitionIdentity(
        topicId, startOffset, lastBatch, bound, group, groupOffset, sample);
  }

  PartitionIdentity withLastBatch(@Nullable BatchSignature batch) {
    return new PartitionIdentity(topicId, startOffset, batch, bound, group, groupOffset, endSample);
  }

  /** Returns the identity after the batches from {@code fetchOffset} through {@code batch}. */
  PartitionIdentity addBatches(long fetchOffset, long maxTimestamp, BatchSignature batch) {
    return new PartitionIdentity(
        topicId,
        startOffset,
        batch,
        bound == null
            ? new TimestampBound(fetchOffset, maxTimestamp)
            : new TimestampBound(bound.startOffset, Math.max(bound.maxTimestamp, maxTimestamp)),
        group,
        groupOffset,
        endSample);
  }

  public String formatText() {
    String header =
        ","
            + groupOffset
            + (endSample == null
                ? ""
                : ","
                    + endSample.offset
                    + ","
                    + endSample.timeMillis
                    + ","
                    + endSample.retentionMillis
                    + (endSample.hasPassedGap ? ",true" : ""));
    return lastBatch == null
        ? topicId + (startOffset < 0 ? "" : "@" + startOffset) + (endSample == null ? "" : header)
        : Stream.of(
                    topicId + header,
                    lastBatch.leaderEpoch(),
                    lastBatch.baseOffset(),
                    lastBatch.lastOffset(),
                    lastBatch.recordCount(),
                    lastBatch.maxTimestamp())
                .map(String::valueOf)
                .collect(Collectors.joining(" "))
            + (bound == null ? "" : " " + bound.startOffset + " " + bound.maxTimestamp)
            + (bound == null || group == null ? "" : " " + group);
  }

  Optional<Integer> getLeaderEpoch() {
    return Optional.ofNullable(lastBatch)
        .map(BatchSignature::leaderEpoch)
        .filter(epoch -> epoch >= 0);
  }
}
