package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.protocol.job.Repair;
import io.weir.simulation.ScriptedLog.Item;
import io.weir.testing.ExpectedFailure;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Repairs the position in a replaced log that has the records of the former one. */
@Tag("simulation")
final class CopiedLogTest {
  @Test
  @ExpectedFailure(value = "copied-log-repeats-records", message = "published duplicate")
  void repeatsNoRecordAfterARepairToTheEarliestOffset(@TempDir Path directory) {
    var run =
        new ScriptedLogRun(
            1, directory, _ -> EventTime.withBoundedDisorder(Item::timestamp, Duration.ofHours(1)));
    run.cluster.expectedErrors.add("RepairException");
    run.appendToAll(10);
    run.waitForOutput();
    run.log.copyLog();
    assertThat(run.waitForFailure()).contains("set-position");

    run.repairSource(Repair.Action.SET_POSITION, null, Repair.EARLIEST_OFFSET).join();
    run.appendToAll(5);

    run.waitForOutput();
  }
}
