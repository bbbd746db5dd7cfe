package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.coordinator.leader.Leader;
import io.weir.protocol.job.JobSpec;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.IntStream;

/** A fast function that copies each reading, and then one whose calls take simulated time. */
final class SlowFunctionScenario {
  static final int PARALLELISM = 2;
  private static final String SINK_ID = "results";

  record Copy(int id) {}

  final UpdateScenario job;

  /** The duration of each call of the second function. */
  int callMillis;

  private final int copyCount;
  private final long seed;
  private int readingCount;
  private boolean inputStopped;

  SlowFunctionScenario(long seed, Path directory, int copyCount) {
    this.seed = seed;
    this.copyCount = copyCount;
    job = new UpdateScenario(seed, directory, (_, builder) -> addOperators(builder));
  }

  /** Odd seeds put all edges on a log, and every third one uses relays. */
  void submitJob() {
    var spec =
        new JobSpec(
            "",
            0,
            "job",
            "",
            seed % 3 == 0 ? Map.of("weir.relay-min-workers", "1") : Map.of(),
            seed % 2 == 1 ? List.of("*=" + SimulatedLogTransport.NAME) : List.of(),
            PARALLELISM);
    assertThat(job.callLeader(leader -> leader.submitJob(spec))).isCompleted();
  }

  void appendReadings(int count) {
    for (int index = 0; index < count; index++) {
      job.readings.appendItem(readingCount++ % 2);
    }
  }

  /** Appends {@code count} readings every {@code intervalMillis}, until {@link #checkOutput}. */
  void appendReadingsContinuously(int count, int intervalMillis) {
    if (!inputStopped) {
      appendReadings(count);
      job.queue.scheduleAfterMillis(
          intervalMillis, () -> appendReadingsContinuously(count, intervalMillis));
    }
  }

  <T> CompletableFuture<?> callLeader(Function<Leader, CompletableFuture<T>> operation) {
    return job.callLeader(operation);
  }

  long fetchCommittedId() {
    var result = new AtomicLong();
    assertThat(
            callLeader(
                leader -> {
                  result.set(leader.getJob("job").committedCheckpointId());
                  return CompletableFuture.completedFuture(true);
                }))
        .isCompleted();
    return result.get();
  }

  int countResults() {
    return job.readRows(SINK_ID).size();
  }

  /** Ends the overload, and checks that the sink gets each copy once. */
  void checkOutput() {
    inputStopped = true;
    callMillis = 0;
    job.waitUntil(() -> countResults() >= readingCount * copyCount);
    assertThat(job.readColumn(SINK_ID, "id").stream().sorted().toList())
        .isEqualTo(IntStream.range(0, readingCount * copyCount).boxed().toList());
  }

  private void addOperators(UpdateScenario.Builder builder) {
    builder.writeRows(
        builder
            .getReadings()
            .keyBy(Long.class, item -> 31L * item.id())
            .<Copy>process(
                "copy",
                Copy.class,
                (item, context) ->
                    IntStream.range(0, copyCount)
                        .forEach(index -> context.emit(new Copy(item.id() * copyCount + index))))
            .keyBy(Integer.class, Copy::id)
            .<Copy>process(
                "score",
                Copy.class,
                (copy, context) -> {
                  job.queue.addBusyMillis(callMillis);
                  context.emit(copy);
                }),
        SINK_ID,
        Copy.class);
  }
}
