package io.weir.runtime.operator.sink;

import io.weir.api.connector.SinkProgress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The content of {@link SinkProgress#metadata}: the events of one job and shard that a store from a
 * backup, or that of another cluster, lacks. Part of the stored format.
 *
 * @param checkedDigest that of the {@link CheckedChunks} that the writer publishes, or empty
 * @param resetCount the number of resets that have changed the sequence, or found no progress
 * @param replacedSequences the sequences before the latest of those resets, oldest first
 * @param sharedSequence the last chunk that is known to be the same before and after the last
 *     reset, or -1
 */
record ProgressMetadata(
    Diversion diversion,
    String checkedDigest,
    int resetCount,
    List<Long> replacedSequences,
    long sharedSequence) {
  ProgressMetadata(
      Diversion diversion, String checkedDigest, int resetCount, List<Long> replacedSequences) {
    this(diversion, checkedDigest, resetCount, replacedSequences, -1);
  }

  /**
   * The chunks that may lack diverted records: those up to {@code earlierSequence}, and those after
   * {@code startSequence} up to {@code lastSequence}.
   *
   * @param revision identifies the marker in the store that receives the records; 0 if there is
   *     none
   */
  record Diversion(int revision, long earlierSequence, long startSequence, long lastSequence) {
    /** Adds the chunks after {@code publishedSequence}, up to {@code divertSequence}. */
    Diversion createRevision(long publishedSequence, long divertSequence) {
      return publishedSequence >= lastSequence && divertSequence > publishedSequence
          ? new Diversion(revision + 1, lastSequence, publishedSequence, divertSequence)
          : new Diversion(
              revision + 1,
              earlierSequence,
              Math.min(startSequence, publishedSequence),
              Math.max(lastSequence, divertSequence));
    }

    /** Returns the last chunk up to which those after {@code sequence} lack no record. */
    long findLastCompleteChunk(long sequence) {
      if (sequence >= lastSequence) {
        return Long.MAX_VALUE;
      }
      return sequence < earlierSequence ? sequence : Math.max(sequence, startSequence);
    }
  }

  static final ProgressMetadata EMPTY =
      new ProgressMetadata(new Diversion(0, 0, 0, 0), "", 0, List.of());
  private static final String FORMAT_VERSION = "1";

  /** Ends with {@link #sharedSequence} instead of {@link #replacedSequences}. */
  private static final String SHARED_SEQUENCE_VERSION = "2";

  /** Keeps the encoded form within 256 characters. */
  private static final int MAX_REPLACED_SEQUENCES = 6;

  static ProgressMetadata decodeText(String text) {
    if (text.isEmpty()) {
      return EMPTY;
    }
    String[] fields = text.split(",", -1);
    boolean hasSharedSequence = fields[0].equals(SHARED_SEQUENCE_VERSION);
    if (!hasSharedSequence && !fields[0].equals(FORMAT_VERSION)) {
      throw new IllegalStateException(
          "the progress metadata has formatVersion="
              + fields[0]
              + ", and not "
              + FORMAT_VERSION
              + " or "
              + SHARED_SEQUENCE_VERSION);
    }
    return new ProgressMetadata(
        new Diversion(
            Integer.parseInt(fields[1]),
            Long.parseLong(fields[2]),
            Long.parseLong(fields[3]),
            Long.parseLong(fields[4])),
        fields[5],
        Integer.parseInt(fields[6]),
        hasSharedSequence ? List.of() : Arrays.stream(fields).skip(7).map(Long::valueOf).toList(),
        hasSharedSequence ? Long.parseLong(fields[7]) : -1);
  }

  String encodeText() {
    return equals(EMPTY)
        ? ""
        : Stream.<Object>concat(
                Stream.of(
                    sharedSequence < 0 ? FORMAT_VERSION : SHARED_SEQUENCE_VERSION,
                    diversion.revision(),
                    diversion.earlierSequence(),
                    diversion.startSequence(),
                    diversion.lastSequence(),
                    checkedDigest,
                    resetCount),
                sharedSequence < 0 ? replacedSequences.stream() : Stream.of(sharedSequence))
            .map(Object::toString)
            .collect(Collectors.joining(","));
  }

  ProgressMetadata withDiversion(Diversion replacement) {
    return new ProgressMetadata(
        replacement, checkedDigest, resetCount, replacedSequences, sharedSequence);
  }

  ProgressMetadata addReset(long replacedSequence) {
    var sequences = new ArrayList<>(replacedSequences);
    sequences.add(replacedSequence);
    if (sequences.size() > MAX_REPLACED_SEQUENCES) {
      sequences.removeFirst();
    }
    return new ProgressMetadata(diversion, checkedDigest, resetCount + 1, sequences);
  }

  /**
   * Adds a reset of progress that was absent or had gone back, from the given checkpoint's values.
   */
  ProgressMetadata addResetAfterLoss(int baseResetCount, long baseSequence) {
    return new ProgressMetadata(
        diversion,
        checkedDigest,
        Math.max(resetCount, baseResetCount) + 1,
        List.of(),
        baseSequence);
  }

  /**
   * Returns true if chunk {@code sequence} may differ from that after {@code earlierResetCount}
   * resets.
   */
  boolean hasDiverged(int earlierResetCount, long sequence) {
    return resetCount - earlierResetCount > (sequence <= sharedSequence ? 1 : 0);
  }

  ProgressMetadata withCheckedDigest(String digest) {
    return new ProgressMetadata(diversion, digest, resetCount, replacedSequences, sharedSequence);
  }

  /**
   * Returns the last sequence before the reset that followed the first {@code earlierResetCount}
   * ones, or {@code currentSequence} if no such reset is recorded.
   */
  long findSequence(int earlierResetCount, long currentSequence) {
    int laterResetCount = resetCount - earlierResetCount;
    return laterResetCount > 0 && laterResetCount <= replacedSequences.size()
        ? replacedSequences.get(replacedSequences.size() - laterResetCount)
        : currentSequence;
  }
}
