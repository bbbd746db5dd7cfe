package io.weir.runtime.operator.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.update.UpdateCheck;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.io.IOException;
import java.util.List;

/**
 * Stores the code digest under which a task's partitions have finished, and checks it at a restore.
 */
record FinishedPartitions(String codeDigest) {
  private static final String SECTION = "finished-code-digest";

  static void writeDigest(
      OperatorContext context, List<SourcePartition> partitions, SnapshotWriter snapshot) {
    if (hasFinishedPartition(partitions)) {
      snapshot.putSection(
          SECTION,
          FinishedPartitions.class,
          new FinishedPartitions(context.deployment().job().computeCodeDigest()));
    }
  }

  static void checkRestore(
      OperatorContext context, List<SourcePartition> partitions, Source<?> source) {
    String sourceId = context.vertex().id();
    // A bounded source that does not override isBounded needs the override too.
    if (hasFinishedPartition(partitions)
        && !source.isBounded()
        && !hasSameCode(context)
        && !UpdateCheck.FINISHED_PARTITIONS.isDisabled(
            context.deployment().job().parameters(), sourceId)) {
      throw new IllegalStateException(
          "the source was bounded under an earlier JAR, parameters or release, and with isBounded=false would skip the further records of each partition that has finished: keep it bounded, or give it a new id. If those partitions have no further records, update the job with "
              + UpdateCheck.FINISHED_PARTITIONS.formatOption(sourceId));
    }
  }

  /**
   * Returns true if the same code continues from a checkpoint that no request has aligned. Its
   * results must be those of a run without the failure, which reads no finished log again.
   */
  static boolean isRecovery(OperatorContext context) {
    Deployment.Base base = context.deployment().base();
    return base != null && base.unaligned() && !base.savepoint() && hasSameCode(context);
  }

  /** Returns the identity to store for a finished partition, whose log must have the stored one. */
  static String checkLog(SourceReader<?> reader, int partition, String storedIdentity)
      throws IOException {
    String identity = reader.checkFinishedLog(partition, storedIdentity);
    if (storedIdentity.isEmpty() && !identity.isEmpty()) {
      throw new InvalidPositionException(
          partition,
          InvalidPositionException.Reason.LOG_CHANGED,
          "the checkpoint has no fingerprint of partition=%d, so its log may have been replaced"
              .formatted(partition));
    }
    return identity;
  }

  /** Format version 1 has no digest. Its plan stays undescribed until a request replaces it. */
  private static boolean hasSameCode(OperatorContext context) {
    Deployment deployment = context.deployment();
    List<String> digests =
        context.restored().readSections(SECTION, FinishedPartitions.class).stream()
            .map(section -> section.value().codeDigest())
            .toList();
    return digests.isEmpty()
        ? !deployment.plan().isDescribed()
        : digests.stream().allMatch(deployment.job()::matchesCodeDigest);
  }

  private static boolean hasFinishedPartition(List<SourcePartition> partitions) {
    return partitions.stream().anyMatch(partition -> partition.finished);
  }
}
