package io.weir.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.Fixtures;
import io.weir.coordinator.state.JobRecord;
import io.weir.protocol.job.Repair;
import java.util.List;
import org.junit.jupiter.api.Test;

final class RepairLogTest {
  @Test
  void evictsOnlyEndedRepairs() {
    var applied = new JobRecord.RepairEntry(createRepair(0), 0, JobRecord.RepairState.APPLIED, "");
    RepairLog log = createLog(List.of(), List.of(applied));

    for (int id = 1; id <= 128; id++) {
      log.addRepair(createRepair(id), 0);
      log = createLog(log.listPending(), log.listEntries());
    }

    assertThat(log.listPending()).hasSize(128);
    assertThat(log.listEntries()).hasSize(128).doesNotContain(applied);
  }

  private static Repair createRepair(int id) {
    return new Repair(id, Repair.Action.SET_POSITION, "source", id, 1L, null);
  }

  private static RepairLog createLog(List<Repair> pending, List<JobRecord.RepairEntry> entries) {
    return new RepairLog(
        new JobRecord(
            1,
            JobRecord.State.STOPPED,
            Fixtures.createDeployment(1, 1).withRepairs(pending),
            List.of(),
            entries));
  }
}
