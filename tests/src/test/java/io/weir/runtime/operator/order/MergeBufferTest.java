package io.weir.runtime.operator.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What checkpoints write of the records that wait for a lagging input. */
final class MergeBufferTest {
  @Test
  @ExpectedFailure(value = "lagging-versions-fill-store", message = "bytes of all checkpoints")
  void writesEachWaitingRecordAtMostThreeTimes(@TempDir Path directory) throws IOException {
    try (var scheduler = new ThreadScheduler("test", 1)) {
      JobStorage storage =
          new StateBackend(new MemoryStore(() -> {}), directory, 4 << 20, 0, scheduler)
              .openJob("job");
      var buffer = new MergeBuffer(storage, () -> 64 << 20);
      var writtenBlobs = new HashSet<Blob>();
      for (int checkpointId = 1; checkpointId <= 200; checkpointId++) {
        var stamp = new Stamp(1, checkpointId);
        var record = new ByteWriter();
        int start = Records.startRecord(record, new CurrentRecord(0), new byte[1000], 0, 1000);
        Records.finishStampedRecord(record, start, stamp);
        buffer.addRecord(record.getArray(), start, stamp);
        buffer.finishRun();
        var snapshot = new SnapshotWriter(checkpointId, storage);
        buffer.writeRecords(snapshot, new ArrayList<>());
        writtenBlobs.addAll(snapshot.finishSnapshot(0, 0, null).blobs());
      }

      assertThat(writtenBlobs.stream().mapToLong(Blob::getLength).sum())
          .as("bytes of all checkpoints")
          .isLessThanOrEqualTo(3 * buffer.getByteCount());
    }
  }
}
