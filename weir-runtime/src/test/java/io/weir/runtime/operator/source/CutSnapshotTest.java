package io.weir.runtime.operator.source;

import static io.weir.runtime.TestTasks.createStub;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.api.graph.Operation;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RegionRole;
import io.weir.protocol.job.SourceDirective;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.Emitter;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.SourceRules;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StoredPositions;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** A snapshot below the offsets of a cut would cost all regions another aligned checkpoint. */
final class CutSnapshotTest {
  private static final long RESTORED_OFFSET = 5;

  private final List<Object> fetchIntervals = new ArrayList<>();
  private long nowNanos;
  private final OperatorContext context = createContext();
  private final SourceOperator operator = createOperator();

  @Test
  void waitsOnlyBelowTheLimitsAndInAnAlignedCheckpoint() {
    applyLimits(Map.of(0, RESTORED_OFFSET + 1));
    assertThat(operator.prepareSnapshot()).isFalse();
    context.signals().setDraining(true);
    assertThat(operator.prepareSnapshot()).isTrue();

    applyLimits(Map.of(0, RESTORED_OFFSET));
    assertThat(operator.prepareSnapshot()).isFalse();
    applyLimits(Map.of());
    assertThat(operator.prepareSnapshot()).isFalse();
    applyLimits(null);
    assertThat(operator.prepareSnapshot()).isFalse();
  }

  @Test
  void stopsWaitingAlthoughTheLeaderRepeatsTheLimits() {
    context.signals().setDraining(true);
    applyLimits(Map.of(0, RESTORED_OFFSET + 1));
    nowNanos += MILLISECONDS.toNanos(150);
    applyLimits(Map.of(0, RESTORED_OFFSET + 1));
    assertThat(operator.prepareSnapshot()).isTrue();

    nowNanos += MILLISECONDS.toNanos(50);
    assertThat(operator.prepareSnapshot()).isFalse();
  }

  @Test
  void fetchesWithoutAnIntervalDuringACut() {
    Duration interval = Duration.ofMillis(100);
    applyLimits(Map.of());
    operator.setFetchInterval(interval);
    applyLimits(null);
    operator.setFetchInterval(interval);

    assertThat(fetchIntervals).endsWith(Duration.ZERO, interval);
  }

  private void applyLimits(@Nullable Map<Integer, Long> limits) {
    operator.applyDirective(new SourceDirective("source", Map.of(), Map.of(), Map.of(), 1, limits));
  }

  private OperatorContext createContext() {
    JobStorage storage = createStub(JobStorage.class, Map.of());
    var snapshot = new SnapshotWriter(1, storage);
    snapshot.putSection(
        StoredPositions.SECTION,
        StoredPositions.class,
        new StoredPositions(
            0, List.of(new StoredPositions.Position(0, RESTORED_OFFSET, 0, false))));
    var restored = new RestoredState(List.of(snapshot.finishSnapshot(0, 0, null)), false);
    InvocationHandler clock = (_, _, _) -> nowNanos;
    Scheduler scheduler = createStub(Scheduler.class, Map.of("getNanoTime", clock));
    OperatorContext template = TestTasks.createContext(restored, storage, scheduler, 1 << 20);
    Deployment first = template.deployment();
    return new OperatorContext(
        new Deployment(
            first.job().withRegion("id", new RegionRole("main", List.of("source"))),
            1,
            first.plan(),
            first.placement(),
            null),
        first.plan().vertices().getFirst(),
        template.record(),
        template.signals(),
        restored,
        storage,
        scheduler,
        template.taskExecutor(),
        template.wakeUp(),
        template.memoryLimit(),
        template.leaderEpochMillis());
  }

  @SuppressWarnings("unchecked")
  private SourceOperator createOperator() {
    InvocationHandler recorder = (_, _, arguments) -> fetchIntervals.add(arguments[0]);
    SourceReader<Object> reader =
        createStub(SourceReader.class, Map.of("getLogIdentity", "", "setFetchInterval", recorder));
    Source<Object> source =
        createStub(Source.class, Map.of("getRecordType", String.class, "createReader", reader));
    var graph = new PhysicalGraph(TestTasks.createKeyedJob(), Map.of());
    return new SourceOperator(
        new SourceSetup(
            context,
            new Operation.Read<>(source, EventTime.ofLogTime()),
            SourceRules.deriveRules(graph, graph.getVertices().getFirst().head()),
            new Emitter.Targets("source", _ -> {}, Map.of()),
            _ -> {}),
        true);
  }
}
