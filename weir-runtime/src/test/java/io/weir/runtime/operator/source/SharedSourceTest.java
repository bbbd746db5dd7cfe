package io.weir.runtime.operator.source;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.SourceReader;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.runtime.TestTasks;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.checkpoint.JobStorage;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

final class SharedSourceTest {
  private static final Map<String, String> OVERRIDE =
      Map.of(RuntimeParameters.ALLOW_UNEQUAL_OFFSETS, "true");

  @Test
  void refusesUnequalOffsetsOfAnEarlierRelease() {
    assertThatThrownBy(() -> restoreSource(true, true, Map.of()))
        .hasMessageContaining("not stopped at a cut")
        .hasMessageContaining("--allow-unequal-offsets");
  }

  @Test
  void acceptsACutAnOverrideAndThisRelease() {
    assertThatCode(
            () -> {
              restoreSource(true, false, Map.of());
              restoreSource(true, true, OVERRIDE);
              restoreSource(false, true, Map.of());
            })
        .doesNotThrowAnyException();
  }

  @SuppressWarnings("unchecked")
  private static void restoreSource(
      boolean earlierRelease, boolean unequalOffsets, Map<String, String> parameters) {
    JobStorage storage = createStub(JobStorage.class, Map.of());
    var snapshot = new SnapshotWriter(1, storage);
    if (!earlierRelease) {
      ImposedTimes.writeTimes(List.of(), snapshot);
    }
    var restored = new RestoredState(List.of(snapshot.finishSnapshot(0, 0, null)), false);
    OperatorContext template =
        TestTasks.createContext(restored, storage, createStub(Scheduler.class, Map.of()), 0);
    Deployment first = template.deployment();
    var deployment =
        new Deployment(
            first.job().withParameters(parameters),
            2,
            first.plan(),
            first.placement(),
            first.createBase(1).withUnequalOffsets(unequalOffsets));
    var context =
        new OperatorContext(
            deployment,
            template.vertex(),
            template.record(),
            template.signals(),
            restored,
            storage,
            template.scheduler(),
            Runnable::run,
            () -> {},
            () -> 0,
            () -> 0);
    new SharedSource(context, () -> createStub(SourceReader.class, Map.of()), List.of())
        .checkEqualJumpRules();
  }
}
