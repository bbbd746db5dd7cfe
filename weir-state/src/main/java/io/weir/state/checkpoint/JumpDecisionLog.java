package io.weir.state.checkpoint;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoreLayout;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.UUID;

/**
 * What the wall clock has decided about the time jumps of one partition, for all copies of a source
 * that regions share. Each object covers a range of offsets and is named after its start, which is
 * the end of its predecessor. So the first copy to write it decides. All methods block.
 */
public final class JumpDecisionLog {
  private static final String PREFIX = "jump-decisions/";

  /** A savepoint may still be copying the latest decisions that all regions have passed. */
  private static final int RETAINED_COUNT = 64;

  /**
   * Applies to the records from its object's start offset on. A stored form.
   *
   * @param endOffset exclusive
   * @param confirmsJump true if the pending jump is confirmed before the first record at or above
   *     {@code endOffset - 1}. The clock confirms none at another offset of the range.
   * @param epochMillis a time at which the log had all records before {@code endOffset - 1}
   */
  public record Decision(long endOffset, boolean confirmsJump, long epochMillis) {}

  private final ObjectStore store;
  private final String prefix;

  public JumpDecisionLog(ObjectStore store, String submissionId, String sourceId, int partition) {
    this.store = store;
    prefix =
        "%s%s-%s/"
            .formatted(
                getPrefix(submissionId),
                UUID.nameUUIDFromBytes(sourceId.getBytes(UTF_8)),
                partition);
  }

  /** Copies all decisions between a job and a savepoint, whose regions may be at other offsets. */
  public static void copyDecisions(
      ObjectStore source, String sourceJobId, ObjectStore target, String targetJobId)
      throws IOException {
    String sourcePrefix = getPrefix(sourceJobId);
    for (ObjectInfo object : source.listObjects(sourcePrefix, "")) {
      byte[] content;
      try {
        content = source.readObject(object.name());
      } catch (NoSuchFileException _) {
        // All regions have passed it.
        continue;
      }
      var _ =
          target.putIfAbsent(
              getPrefix(targetJobId) + object.name().substring(sourcePrefix.length()), content);
    }
  }

  /**
   * Returns the decision that covers {@code offset}, which is {@code proposal} if there was none.
   *
   * @param committedOffset all regions have committed the records before it
   */
  public Decision decideOffset(long offset, Decision proposal, long committedOffset)
      throws IOException {
    // The name of a deleted decision can be written again. The next listing shows its successors.
    while (true) {
      var startOffsets = new TreeSet<Long>();
      for (ObjectInfo object : store.listObjects(prefix, "")) {
        startOffsets.add(Long.parseLong(object.name().substring(prefix.length())));
      }
      Long startOffset = startOffsets.floor(offset);
      Decision stored = startOffset == null ? null : readDecision(startOffset);
      if (stored != null && offset < stored.endOffset()) {
        deleteDecisions(startOffsets.headSet(committedOffset, true));
        Long nextOffset = startOffsets.higher(offset);
        return nextOffset == null || nextOffset >= stored.endOffset()
            ? stored
            : new Decision(nextOffset, false, stored.epochMillis());
      }
      var _ =
          store.putIfAbsent(
              getObjectName(stored == null ? 0 : stored.endOffset()),
              StoredFormat.encodeValue(Decision.class, proposal));
    }
  }

  private static String getPrefix(String jobId) {
    return StoreLayout.getJobPrefix(jobId) + PREFIX;
  }

  private String getObjectName(long startOffset) {
    return prefix + StoreLayout.formatId(startOffset);
  }

  private Decision readDecision(long startOffset) throws IOException {
    return StoredFormat.decodeValue(Decision.class, store.readObject(getObjectName(startOffset)));
  }

  private void deleteDecisions(NavigableSet<Long> passedOffsets) {
    List<String> names =
        passedOffsets.descendingSet().stream()
            .skip(RETAINED_COUNT)
            .map(this::getObjectName)
            .toList();
    if (!names.isEmpty()) {
      try {
        store.deleteObjects(names);
      } catch (IOException _) {
        // The next decision repeats the deletion.
      }
    }
  }
}
