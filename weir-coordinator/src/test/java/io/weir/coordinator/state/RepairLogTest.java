package io.weir.coordinator.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.Fixtures;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.StoredFormat;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class RepairLogTest {
  @Test
  void evictsOnlyEndedRepairs() {
    var applied =
        new RegionRecord.RepairEntry(createRepair(0), 0, RegionRecord.RepairState.APPLIED, "");
    RepairLog log = createLog(List.of(), List.of(applied));

    for (int id = 1; id <= 128; id++) {
      log.addRepair(createRepair(id), 0);
      log = createLog(log.listPending(), log.listEntries());
    }

    assertThat(log.listPending()).hasSize(128);
    assertThat(log.listEntries()).hasSize(128).doesNotContain(applied);
  }

  @Test
  void refusesARepairBeforeTheRecordExceedsItsLimit() {
    String operatorId = "r".repeat(32) + "/" + "s".repeat(64);
    var repair = new Repair(0, Repair.Action.SET_POSITION, operatorId, 1 << 20, 1L << 50, null);
    List<Repair> pending = IntStream.range(1, 10_000).mapToObj(repair::withId).toList();
    RepairLog log =
        createLog(
            pending,
            pending.stream()
                .map(
                    earlier ->
                        new RegionRecord.RepairEntry(
                            earlier, 1L << 41, RegionRecord.RepairState.PENDING, ""))
                .toList());
    log.addRepair(repair.withId(10_000), 0);

    assertThatThrownBy(() -> log.addRepair(repair.withId(10_001), 0))
        .isInstanceOf(RefusalException.class)
        .hasMessageContaining("pendingRepairCount=10000");

    RegionRecord record = createRecord(log.listPending(), log.listEntries());
    assertThat(StoredFormat.encodeValue(RegionRecord.class, record).length)
        .isLessThan(ReplicatedLog.MAX_RECORD_BYTES / 4);
    assertThat(new RepairLog(record).listPending()).hasSize(10_000);
  }

  private static Repair createRepair(int id) {
    return new Repair(id, Repair.Action.SET_POSITION, "source", id, 1L, null);
  }

  private static RepairLog createLog(List<Repair> pending, List<RegionRecord.RepairEntry> entries) {
    return new RepairLog(createRecord(pending, entries));
  }

  private static RegionRecord createRecord(
      List<Repair> pending, List<RegionRecord.RepairEntry> entries) {
    return new RegionRecord(
        1,
        RegionRecord.State.STOPPED,
        Fixtures.createDeployment(1, 1).withRepairs(pending),
        List.of(),
        entries);
  }
}
