package io.weir.runtime.operator.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.SourceReader;
import io.weir.protocol.job.OperatorDescription;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.runtime.upgrade.BoundedPartitions;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** The stored names of a source's partitions, which keep an offset from applying to other data. */
record PartitionNames(Map<Integer, String> nameByPartition) {
  private static final String SECTION = "partition-names";

  static void writeNames(
      SourceReader<?> reader, List<SourcePartition> partitions, SnapshotWriter snapshot) {
    var names = new TreeMap<Integer, String>();
    for (SourcePartition partition : partitions) {
      String name = reader.getPartitionName(partition.index);
      if (!name.isEmpty()) {
        names.put(partition.index, name);
      }
    }
    if (!names.isEmpty()) {
      snapshot.putSection(SECTION, PartitionNames.class, new PartitionNames(names));
    }
  }

  static void checkNames(
      SourceReader<?> reader, List<SourcePartition> partitions, OperatorContext context)
      throws IOException {
    var storedNames = new HashMap<Integer, String>();
    context
        .restored()
        .readSections(SECTION, PartitionNames.class)
        .forEach(section -> storedNames.putAll(section.value().nameByPartition()));
    for (SourcePartition partition : partitions) {
      String name = reader.getPartitionName(partition.index);
      if (!storedNames.getOrDefault(partition.index, name).equals(name)) {
        throw new InvalidPositionException(
            partition.index,
            InvalidPositionException.Reason.LOG_CHANGED,
            "partition=%d was \"%s\" at the checkpoint and is now \"%s\": restore the earlier input if that is a mistake"
                .formatted(partition.index, storedNames.get(partition.index), name));
      }
    }
    if (partitions.stream().anyMatch(partition -> !storedNames.containsKey(partition.index))) {
      checkPlannedNames(reader, context);
    }
  }

  /** Until a checkpoint has the names, the plan's digest shows whether an index has changed. */
  private static void checkPlannedNames(SourceReader<?> reader, OperatorContext context)
      throws IOException {
    if (context.deployment().plan().findOperator(context.vertex().id())
            instanceof OperatorDescription.Source source
        && !source.partitionDigest().isEmpty()) {
      List<String> names =
          IntStream.range(0, context.vertex().partitionCount())
              .mapToObj(reader::getPartitionName)
              .toList();
      if (!BoundedPartitions.computeDigest(names).equals(source.partitionDigest())) {
        throw new IOException(
            "the first partitionCount=%d files or partitions of bounded source=%s differ from those at submission: undo the addition or renaming, or submit the job again"
                .formatted(names.size(), source.id()));
      }
    }
  }
}
