package io.weir.runtime.operator.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.weir.api.EventTime;
import io.weir.api.connector.SourceRecord;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.task.TaskSetup;
import io.weir.state.StoredPositions;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** An empty value is data if its record has a key. */
final class EmptyValueTest {
  private static final Decoder<Object> ACCEPTING = (_, _, length) -> "length=" + length;
  private static final Decoder<Object> REFUSING =
      (_, _, _) -> {
        throw new MalformedRecordException("no content");
      };

  @Test
  void decodesAnEmptyValueWithAKey() {
    assertThat(emitEmptyValue(false, 1, ACCEPTING)).containsExactly("length=0");
    assertThatIllegalStateException()
        .isThrownBy(() -> emitEmptyValue(false, 1, REFUSING))
        .withMessageContainingAll("malformed: no content", "withTombstonesAsHeartbeats()");
  }

  @Test
  void treatsItAsAHeartbeatWithoutAKeyOrIfTheSourceRequestsIt() {
    assertThat(emitEmptyValue(false, -1, ACCEPTING)).isEmpty();
    assertThat(emitEmptyValue(true, 1, ACCEPTING)).isEmpty();
  }

  @SuppressWarnings("unchecked")
  private static List<Object> emitEmptyValue(
      boolean tombstonesAsHeartbeats, int keyLength, Decoder<Object> decoder) {
    TaskSetup task =
        TestTasks.createSetup(
            (graph, _) ->
                graph
                    .readFrom(
                        "source",
                        TestTasks.createSource(),
                        tombstonesAsHeartbeats
                            ? EventTime.<String>ofLogTime().withTombstonesAsHeartbeats()
                            : EventTime.ofLogTime())
                    .writeTo("sink", TestTasks.createSink()),
            0,
            null,
            TestTasks.createStub(Scheduler.class, Map.of()),
            1 << 20);
    Node source = task.graph().getVertices().getFirst().head();
    var values = new ArrayList<Object>();
    var setup =
        new SourceSetup(
            task.context(),
            (Operation.Read<Object>) source.operation(),
            SourceRules.deriveRules(task.graph(), source),
            new Emitter.Targets("source", values::add, Map.of()),
            _ -> {});
    SourceEmitter emitter = SourceEmitter.createEmitter(setup);
    var start =
        new PartitionStart(new StoredPositions.Position(0, 0, 0, false), "", OffsetAdjustment.NONE);
    var partition =
        new SourcePartition(
            1, start, JumpSettings.deriveSettings(setup, emitter::emitHeldRecord), 0);
    var record = new SourceRecord();
    record.array = new byte[1];
    record.keyLength = keyLength;
    record.valueLength = 0;
    emitter.emitRecord(partition, record, decoder);
    return values;
  }
}
