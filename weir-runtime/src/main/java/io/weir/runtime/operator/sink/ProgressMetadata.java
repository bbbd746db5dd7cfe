package io.weir.runtime.operator.sink;

import io.weir.api.connector.SinkProgress;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The content of {@link SinkProgress#metadata}. It is stored as the version and then unsigned
 * numbers in base 36, with commas between them: the diversion, the displaced job, the log id and
 * the ranges.
 *
 * @param displacedJobSequence the last owner of the shard that belongs to another log, or {@link
 *     #NO_JOB}
 */
record ProgressMetadata(Diversion diversion, long displacedJobSequence, ChunkIds chunkIds) {
  static final long NO_JOB = 0;

  private static final String FORMAT_VERSION = "3";
  private static final int FIRST_RANGE_INDEX = 7;

  ProgressMetadata(Diversion diversion, ChunkIds chunkIds) {
    this(diversion, NO_JOB, chunkIds);
  }

  static ProgressMetadata decodeProgress(SinkProgress progress) {
    String[] fields = progress.metadata().split(",", -1);
    if (!fields[0].equals(FORMAT_VERSION)) {
      return ShardMigration.migrateMetadata(progress.jobSequence(), fields);
    }
    long[] numbers =
        Arrays.stream(fields)
            .skip(1)
            .mapToLong(field -> Long.parseUnsignedLong(field, Character.MAX_RADIX))
            .toArray();
    List<ChunkIds.Range> ranges =
        IntStream.iterate(FIRST_RANGE_INDEX, index -> index < numbers.length, index -> index + 2)
            .mapToObj(index -> new ChunkIds.Range(numbers[index], numbers[index + 1]))
            .toList();
    return new ProgressMetadata(
        new Diversion(numbers[0], numbers[1], numbers[2], numbers[3], numbers[4]),
        numbers[5],
        new ChunkIds(numbers[6], ranges));
  }

  String encodeText() {
    return LongStream.concat(
            LongStream.of(
                diversion.jobSequence(),
                diversion.revision(),
                diversion.earlierSequence(),
                diversion.startSequence(),
                diversion.lastSequence(),
                displacedJobSequence,
                chunkIds.logId()),
            chunkIds.ranges().stream()
                .flatMapToLong(range -> LongStream.of(range.firstSequence(), range.id())))
        .mapToObj(number -> Long.toUnsignedString(number, Character.MAX_RADIX))
        .collect(Collectors.joining(",", FORMAT_VERSION + ",", ""));
  }
}
