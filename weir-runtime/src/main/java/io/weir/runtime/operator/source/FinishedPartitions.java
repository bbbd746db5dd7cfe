package io.weir.runtime.operator.source;

import io.weir.api.connector.Source;
import io.weir.protocol.job.Deployment;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.runtime.upgrade.UnknownBoundedness;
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
    if (hasFinishedPartition(partitions)) {
      UnknownBoundedness.checkFinishedSource(context.deployment(), source, readDigests(context));
    }
  }

  /**
   * Returns true if the same code continues from a checkpoint that no request has aligned. Its
   * results must be those of a run without the failure, which reads no finished log again.
   */
  static boolean isRecovery(OperatorContext context) {
    Deployment.Base base = context.deployment().base();
    return base != null
        && base.unaligned()
        && !base.savepoint()
        && readDigests(context).stream().allMatch(context.deployment().job()::matchesCodeDigest);
  }

  private static List<String> readDigests(OperatorContext context) {
    return context.restored().readSections(SECTION, FinishedPartitions.class).stream()
        .map(section -> section.value().codeDigest())
        .toList();
  }

  private static boolean hasFinishedPartition(List<SourcePartition> partitions) {
    return partitions.stream().anyMatch(partition -> partition.finished);
  }
}
