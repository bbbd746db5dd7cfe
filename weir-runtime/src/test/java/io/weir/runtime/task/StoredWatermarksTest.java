package io.weir.runtime.task;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.weir.api.Aggregation;
import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.api.Windows;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.checkpoint.JobStorage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class StoredWatermarksTest {
  private final Scheduler scheduler =
      TestTasks.createStub(Scheduler.class, Map.of("getNanoTime", 0L));
  private final JobStorage storage = TestTasks.createStub(JobStorage.class, Map.of());

  @Test
  void failsOnARecordOfAWindowThatClosedBeforeTheRestore() {
    TaskSetup setup = createSetup(createWindowJob());
    StoredWatermarks original = requireNonNull(StoredWatermarks.restoreWatermarks(setup));
    original.advanceTime(0, 250);
    var snapshot = new SnapshotWriter(1, storage);
    original.writeSnapshot(snapshot, 250);
    var state = new RestoredState(List.of(snapshot.finishSnapshot(1, 0, null)), false);
    var restoredSetup =
        new TaskSetup(
            setup.host(),
            setup.graph(),
            setup.vertexIndex(),
            TestTasks.createContext(state, storage, scheduler, 1024),
            () -> 1024,
            null,
            0);

    StoredWatermarks restored = requireNonNull(StoredWatermarks.restoreWatermarks(restoredSetup));
    restored.advanceTime(0, 0);

    assertThat(readRecord(restored, 200)).isTrue();
    assertThatIllegalStateException()
        .isThrownBy(() -> readRecord(restored, 199))
        .withMessageContainingAll("timestamp=199", "behind watermark=200");
  }

  @Test
  void doesNotCheckAnOperatorThatIgnoresEventTime() {
    assertThat(StoredWatermarks.restoreWatermarks(createSetup(TestTasks.createKeyedJob())))
        .isNull();
  }

  private TaskSetup createSetup(Job job) {
    return TestTasks.createSetup(job, TestTasks.KEYED_VERTEX, null, scheduler, 1024);
  }

  private static boolean readRecord(StoredWatermarks watermarks, long timestamp) {
    var record = new CurrentRecord(0);
    record.setDerived(timestamp, timestamp);
    var bytes = new ByteWriter();
    Records.finishRecord(bytes, Records.startRecord(bytes, record, new byte[0], 0, 0));
    var cursor = new RecordCursor(record);
    cursor.wrapRange(bytes.getArray(), 0, bytes.getPosition());
    watermarks.limitCursor(0, cursor);
    return cursor.advance();
  }

  private static Job createWindowJob() {
    return (graph, _) ->
        graph
            .readFrom("source", TestTasks.createSource(), EventTime.ofLogTime())
            .keyBy(String.class, text -> text)
            .window(Windows.tumbling(Duration.ofMillis(100)))
            .aggregate(Aggregation.count())
            .<String>process("count", String.class, (_, _, _) -> {})
            .writeTo("sink", TestTasks.createSink());
  }
}
