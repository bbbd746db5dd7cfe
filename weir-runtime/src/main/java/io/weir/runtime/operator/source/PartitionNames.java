package io.weir.runtime.operator.source;

import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.SourceReader;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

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
      SourceReader<?> reader, List<SourcePartition> partitions, RestoredState restored)
      throws InvalidPositionException {
    var storedNames = new HashMap<Integer, String>();
    restored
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
  }
}
