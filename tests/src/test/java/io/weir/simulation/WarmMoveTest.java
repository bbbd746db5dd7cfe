package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.state.ValueSpec;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.Deployment;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** The tasks of a planned move have loaded their state before their attempt starts. */
@Tag("simulation")
final class WarmMoveTest {
  private static final ValueSpec<String> TEXT = new ValueSpec<>("text", String.class);
  private static final int KEY_COUNT = 60;
  private static final int TEXT_BYTES = 1000;

  @TempDir Path directory;
  private ScriptedLogRun run;

  @SeededTest(seedCount = 10)
  void readsNoStateAfterADrain(long seed) {
    startJob(seed);
    run.cluster.addWorker();
    run.runFor(1000);
    Set<String> memberIds = Set.copyOf(run.cluster.workerIds);
    checkMove(
        () ->
            run.cluster.callLeader(
                leader -> CompletableFuture.completedFuture(leader.setDrained(memberIds, true))));
  }

  @SeededTest(seedCount = 10)
  void readsNoStateAfterARescale(long seed) {
    startJob(seed);
    checkMove(
        () ->
            run.cluster.callLeader(
                leader -> leader.updateJob("job", spec -> spec.withParallelism(4))));
  }

  private void startJob(long seed) {
    run =
        new ScriptedLogRun(
            seed,
            directory,
            time -> time,
            items ->
                items
                    .keyBy(Integer.class, item -> item.id() % KEY_COUNT)
                    .process(
                        "texts",
                        Item.class,
                        (item, context) -> {
                          context.getState(TEXT).set(createText(item.id()));
                          context.emit(item);
                        },
                        TEXT));
    run.appendToAll(KEY_COUNT / 2);
    run.waitForOutput();
    run.runFor(2000);
  }

  private void checkMove(Runnable request) {
    int attempt = getDeployment().attempt();
    request.run();
    run.waitUntil(
        () ->
            getDeployment().attempt() > attempt
                && listReports().size() == getDeployment().placement().workers().size());

    assertThat(listReports().stream().mapToLong(AttemptReport::storeReadBytes).sum())
        .isLessThan(KEY_COUNT * TEXT_BYTES / 4);
    run.appendToAll(KEY_COUNT / 2);
    run.waitForOutput();
  }

  /** Returns the reports of the workers on which the current attempt runs. */
  private List<AttemptReport> listReports() {
    return run.cluster.workers.values().stream()
        .flatMap(worker -> worker.getReports().stream())
        .filter(report -> report.attempt() == getDeployment().attempt() && report.running())
        .toList();
  }

  private Deployment getDeployment() {
    return run.cluster.getLastRecord().deployment();
  }

  private static String createText(int seed) {
    return new Random(seed)
        .ints(TEXT_BYTES, ' ', '~')
        .mapToObj(Character::toString)
        .collect(Collectors.joining());
  }
}
