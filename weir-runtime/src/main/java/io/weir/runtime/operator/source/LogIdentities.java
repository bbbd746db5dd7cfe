package io.weir.runtime.operator.source;

import io.weir.api.connector.SourceReader;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The stored log identity of each partition that has one. */
record LogIdentities(Map<Integer, String> identityByPartition) {
  private static final String SECTION = "log-identities";

  static void writeIdentities(
      SourceReader<?> reader,
      List<SourcePartition> partitions,
      Map<Integer, String> finishedIdentities,
      SnapshotWriter snapshot)
      throws IOException {
    var identities = new TreeMap<Integer, String>();
    for (SourcePartition partition : partitions) {
      String identity =
          partition.finished
              ? finishedIdentities.getOrDefault(
                  partition.index, reader.getFinishedIdentity(partition.index))
              : reader.getLogIdentity(partition.index);
      if (!identity.isEmpty()) {
        identities.put(partition.index, identity);
      }
    }
    if (!identities.isEmpty()) {
      snapshot.putSection(SECTION, LogIdentities.class, new LogIdentities(identities));
    }
  }

  /** A snapshot of format version 1 has none. */
  static Map<Integer, String> readIdentities(RestoredState restored) {
    var identities = new HashMap<Integer, String>();
    restored
        .readSections(SECTION, LogIdentities.class)
        .forEach(section -> identities.putAll(section.value().identityByPartition()));
    return identities;
  }
}
