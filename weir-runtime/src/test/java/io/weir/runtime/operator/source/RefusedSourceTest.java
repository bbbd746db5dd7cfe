package io.weir.runtime.operator.source;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.api.graph.Operation;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StoredPositions;
import io.weir.state.checkpoint.JobStorage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RefusedSourceTest {
  private final JobStorage storage = createStub(JobStorage.class, Map.of());

  /** Otherwise the checkpoint of the stop would hide that the regions need equal jump rules. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keepsTheStateOfAnEarlierReleaseRecognizableUntilItReads(boolean readsInput) {
    var operator = new SourceOperator(createSetup(), readsInput);
    var snapshot = new SnapshotWriter(2, storage);

    operator.writeSnapshot(snapshot);

    assertThat(ImposedTimes.isMissingIn(restoreSnapshot(snapshot))).isEqualTo(!readsInput);
  }

  @SuppressWarnings("unchecked")
  private SourceSetup createSetup() {
    SourceReader<Object> reader =
        createStub(SourceReader.class, Map.of("getLogIdentity", "", "getPartitionName", ""));
    Source<Object> source =
        createStub(
            Source.class,
            Map.of(
                "getRecordType", String.class, "createReader", reader, "createStartIdentity", ""));
    var graph = new PhysicalGraph(TestTasks.createKeyedJob(), Map.of());
    var earlier = new SnapshotWriter(1, storage);
    earlier.putSection(
        StoredPositions.SECTION,
        StoredPositions.class,
        new StoredPositions(0, List.of(new StoredPositions.Position(0, 5, 0, false))));
    return new SourceSetup(
        TestTasks.createContext(
            restoreSnapshot(earlier),
            storage,
            createStub(Scheduler.class, Map.of("getNanoTime", 0L)),
            1 << 20),
        new Operation.Read<>(source, EventTime.ofLogTime()),
        SourceRules.deriveRules(graph, graph.getVertices().getFirst().head()),
        new Emitter.Targets("source", _ -> {}, Map.of()),
        _ -> {});
  }

  private static RestoredState restoreSnapshot(SnapshotWriter snapshot) {
    return new RestoredState(List.of(snapshot.finishSnapshot(0, 0, null)), false);
  }
}
