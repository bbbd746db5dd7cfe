package io.weir.cluster;

import static io.weir.audit.LocalProcesses.BROKERS;
import static io.weir.audit.LocalProcesses.COORDINATORS;
import static io.weir.audit.LocalProcesses.WORKERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.audit.LocalAudit;
import io.weir.audit.LocalProcesses;
import io.weir.audit.Report;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Injects chosen faults into real processes under load, and has the audit check P1 to P6. */
@Execution(ExecutionMode.CONCURRENT)
@Tag("process")
final class AuditTest {
  private static final Duration FAULT_DURATION = Duration.ofSeconds(5);
  private static final String MAIN_REGION = "main";
  private static final String SECOND_REGION = "second";

  private LocalAudit audit;
  private Debugger debugger;

  @BeforeEach
  void startAudit(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) throws IOException {
    audit =
        new LocalAudit(
            new LocalProcesses.Settings(
                TestCluster.ROOT, directory, TestPorts.reservePorts(), Debugger.JAVA_OPTIONS),
            1000,
            List.of());
    debugger = new Debugger(audit.processes);
  }

  @AfterEach
  void stopAudit() throws IOException {
    audit.close();
  }

  @Test
  void survivesAKillAtEachStepOfACheckpointAndItsCommit() throws IOException {
    killAtSteps(
        MAIN_REGION,
        "TaskCheckpointer.takeSnapshot",
        "CheckpointOverflow.writeCheckpoint",
        "CheckpointObject.writeTo",
        "RootSession.handleProposal",
        "CheckpointNode.countDurable",
        "CheckpointRoot.proposeCommit",
        "RootSession.sendDirective",
        "CheckpointRoot.handleCommit");
    checkPromises();
  }

  @Test
  void survivesAKillAtEachStepAfterACommit() throws IOException {
    killAtSteps(
        MAIN_REGION,
        "SinkOperator.handleCommit",
        "Transactions.checkWrites",
        "ShardWriter.publishChunks",
        "SinkOperator.handlePublication",
        "KafkaReader.acknowledgeOffsets",
        "CheckpointStorage.collectGarbage");
    killAtSteps(SECOND_REGION, "CheckpointRoot.handleCommit", "ShardWriter.publishChunks");
    checkPromises();
  }

  /** Also KAFKA-16017: the node that was killed during its restore returns with the same disk. */
  @Test
  void survivesASecondKillAtEachStepOfARecovery() throws IOException {
    for (String step :
        List.of(
            "JobStore.findBase",
            "JobStore.putRecord",
            "worker.Attempt.startTasks",
            "BaseCheckpoint.readState",
            "ProgressLog.findProgress")) {
      Debugger.Breakpoint second = debugger.setBreakpoint(MAIN_REGION, step);
      killAtStep(MAIN_REGION, "CheckpointRoot.proposeCommit");
      audit.killNodes(List.of(second.waitForNode()));
      audit.repairFaults();
    }
    checkPromises();
  }

  /** Jet 2824: the old root collects garbage after its successor has restored and committed. */
  @Test
  void fencesANodeThatWakesAfterItsReplacementHasPublished() throws IOException {
    for (String step :
        List.of(
            "ShardWriter.publishChunks",
            "Transactions.checkWrites",
            "CheckpointStorage.collectGarbage",
            "KafkaReader.acknowledgeOffsets",
            "RootSession.handleProposal")) {
      String id = debugger.setBreakpoint(MAIN_REGION, step).waitForNode();
      audit.waitForFreshOutput();
      debugger.resumeNode(id);
      audit.waitForFreshOutput();
    }
    audit.killAllNodes();
    audit.repairFaults();
    checkPromises();
  }

  @Test
  void survivesOutagesOfTheMajorityTheBrokerAndTheStore() throws IOException, InterruptedException {
    audit.loseMajority(COORDINATORS.subList(0, 2), true, FAULT_DURATION.multipliedBy(2), true);
    audit.repairFaults();
    audit.killNodes(List.of(BROKERS.getLast()));
    audit.waitForFreshOutput();
    audit.killNodes(BROKERS);
    audit.repairFaults();
    audit.removeStore();
    Thread.sleep(FAULT_DURATION);
    audit.killNodes(List.of(WORKERS.getFirst()));
    Thread.sleep(FAULT_DURATION);
    audit.repairFaults();
    assertThat(checkPromises().listCheckedRules()).anyMatch(rule -> rule.startsWith("P5 nothing"));
  }

  @Test
  void survivesFullCorruptedOldAndEmptyDisks() throws IOException, InterruptedException {
    audit.fillDisk(WORKERS.getFirst());
    audit.fillDisk(audit.getLeaderId());
    Thread.sleep(FAULT_DURATION);
    audit.repairFaults();
    var random = new Random(1);
    for (String id : List.of(audit.getLeaderId(), WORKERS.get(0), WORKERS.get(1), WORKERS.get(2))) {
      audit.corruptFiles(id, random);
    }
    audit.killAllNodes();
    audit.repairFaults();
    for (LocalAudit.Disk disk : LocalAudit.Disk.values()) {
      audit.killNode(COORDINATORS.getFirst(), disk);
      audit.killNode(WORKERS.getFirst(), disk);
      audit.repairFaults();
    }
    audit.killAllNodes();
    for (String id : COORDINATORS) {
      audit.killNode(id, LocalAudit.Disk.EMPTY);
    }
    audit.repairFaults();
    checkPromises();
  }

  private void killAtSteps(String regionName, String... steps) throws IOException {
    for (String step : steps) {
      killAtStep(regionName, step);
      audit.repairFaults();
    }
  }

  private void killAtStep(String regionName, String step) throws IOException {
    audit.killNodes(List.of(debugger.setBreakpoint(regionName, step).waitForNode()));
  }

  private Report checkPromises() throws IOException {
    Report report = audit.finishAudit();
    assertThat(report.listViolatedRules()).as(report::toString).isEmpty();
    return report;
  }
}
