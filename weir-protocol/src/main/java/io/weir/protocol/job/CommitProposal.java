package io.weir.protocol.job;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The root's request to commit a checkpoint. After a halt, the same checkpoint is proposed again
 * with {@code aligned} set.
 *
 * @param committedId the last earlier checkpoint whose commit the root has learned, or 0
 * @param finished true if all input has ended and all output is published
 * @param aligned the latest requested aligned checkpoint, once it has committed
 * @param positions those of the sources that other regions read too
 * @param references in a region with a checkpoint log, those that no leader has verified
 * @param intervalLimitMillis the last argument of {@link JobHost#limitInterval}, or 0
 */
public record CommitProposal(
    String jobId,
    int attempt,
    long checkpointId,
    long committedId,
    boolean finished,
    @Nullable Aligned aligned,
    List<SharedPosition> positions,
    List<StoreReference> references,
    long intervalLimitMillis) {
  /**
   * The result of {@link JobHost#requestAlignedCheckpoint}. {@code published} refers to its output.
   */
  public record Aligned(long requestId, long checkpointId, boolean published) {}
}
