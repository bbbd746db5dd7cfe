package io.weir.connector.kafka;

import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/**
 * Identifies the log of a partition up to a position. Checkpoints store its text.
 *
 * @param topicId zero if unknown
 * @param lastBatch the batch that has the offset before the position, if known
 */
record PartitionIdentity(Uuid topicId, @Nullable BatchSignature lastBatch) {
  static final PartitionIdentity UNKNOWN = new PartitionIdentity(Uuid.ZERO_UUID, null);

  static PartitionIdentity parseText(String text) {
    String[] fields = text.split(" ", -1);
    return new PartitionIdentity(
        Uuid.fromString(fields[0]),
        fields.length == 1
            ? null
            : new BatchSignature(
                Integer.parseInt(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseLong(fields[3]),
                Integer.parseInt(fields[4]),
                Long.parseLong(fields[5])));
  }

  String formatText() {
    return lastBatch == null
        ? topicId.toString()
        : Stream.of(
                topicId,
                lastBatch.leaderEpoch(),
                lastBatch.baseOffset(),
                lastBatch.lastOffset(),
                lastBatch.recordCount(),
                lastBatch.maxTimestamp())
            .map(String::valueOf)
            .collect(Collectors.joining(" "));
  }

  Optional<Integer> getLeaderEpoch() {
    return Optional.ofNullable(lastBatch)
        .map(BatchSignature::leaderEpoch)
        .filter(epoch -> epoch >= 0);
  }
}
