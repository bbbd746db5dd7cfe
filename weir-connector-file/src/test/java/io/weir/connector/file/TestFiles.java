package io.weir.connector.file;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.SourceReader;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.nio.file.Path;

final class TestFiles {
  static final ConnectorContext CONTEXT =
      new ConnectorContext("job", "job-1", 1, 1, "input", 1 << 24);

  private TestFiles() {}

  /** Reads each file of {@code path} to its end, in name order. */
  static <T extends Record> RecordingOutput<T> readFiles(Path path, FileFormat<T> format)
      throws IOException {
    FileSource<T> source = FileSource.readOnce(path, format);
    var output = new RecordingOutput<T>();
    int partitionCount = source.fetchPartitionCount();
    for (int partition = 0; partition < partitionCount; partition++) {
      try (SourceReader<T> reader = source.createReader(CONTEXT, () -> {})) {
        reader.addPartition(partition, SourceReader.EARLIEST_OFFSET);
        while (!output.finishedPartitions.contains(partition)) {
          if (!reader.pollRecords(output)) {
            throw new AssertionError("partition=" + partition + " has not finished");
          }
        }
      }
    }
    return output;
  }
}
