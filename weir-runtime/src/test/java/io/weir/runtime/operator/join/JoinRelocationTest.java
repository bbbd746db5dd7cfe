package io.weir.runtime.operator.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.JobPlan;
import io.weir.runtime.TestTasks;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.Blob;
import io.weir.state.TaskSnapshot;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A join that moves into its source's tasks sorts its waiting records on the local disk. */
final class JoinRelocationTest {
  private static final int TASK_COUNT = 4;
  private static final int RECORD_COUNT = 100_000;

  private long residentBytes;
  private long peakResidentBytes;
  private final JobStorage storage =
      TestTasks.createStub(
          JobStorage.class,
          Map.of(
              "createBlob",
              (InvocationHandler) (_, _, arguments) -> createBlob((byte[]) arguments[0])));

  @Test
  void restoresTheOffsetOrderWithBoundedMemory() {
    List<TaskSnapshot> former =
        IntStream.range(0, TASK_COUNT).mapToObj(this::createSnapshot).toList();
    residentBytes = 0;
    peakResidentBytes = 0;
    var source =
        new JobPlan.Vertex("source", JobPlan.VertexKind.SOURCE, 1, 1, List.of(), List.of());
    long nextOffset = 0;
    for (Blob blob :
        new JoinRelocation(storage, source, 0)
            .relocateState(new RestoredState(List.of(), false), former)
            .getSnapshots()
            .getLast()
            .blobs()) {
      byte[] records = blob.readBytes();
      for (int start = 0; start < records.length; start += Records.getLength(records, start)) {
        assertThat(Records.getOffset(records, start)).isEqualTo(nextOffset);
        assertThat(Records.getStamp(records, start).getRound()).isEqualTo(++nextOffset);
      }
    }
    assertThat(nextOffset).isEqualTo(RECORD_COUNT);
    assertThat(peakResidentBytes).isLessThan(1 << 20);
  }

  private TaskSnapshot createSnapshot(int taskIndex) {
    var record = new CurrentRecord(0);
    record.origin = 0;
    var records = new ByteWriter();
    for (record.offset = taskIndex; record.offset < RECORD_COUNT; record.offset += TASK_COUNT) {
      int start = Records.startRecord(records, record, new byte[1], 0, 1);
      Records.finishStampedRecord(records, start, new Stamp(record.offset + 1, 0));
    }
    var writer = new SnapshotWriter(1, storage);
    var blobIndexes =
        new ArrayList<>(List.of(writer.addCopy(records.getArray(), 0, records.getPosition())));
    writer.putSection(
        TemporalJoinOperator.SECTION,
        TemporalJoinOperator.State.class,
        new TemporalJoinOperator.State(0, blobIndexes));
    return writer.finishSnapshot(0, taskIndex, null);
  }

  private Blob createBlob(byte[] bytes) {
    residentBytes += bytes.length;
    peakResidentBytes = Math.max(peakResidentBytes, residentBytes);
    InvocationHandler spill = (_, _, _) -> residentBytes -= bytes.length;
    return TestTasks.createStub(
        Blob.class, Map.of("getLength", bytes.length, "readBytes", bytes, "spillBytes", spill));
  }
}
