package io.weir.flowcheck.job;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.flowcheck.job.RunDirectory.Flag;
import io.weir.flowcheck.job.RunDirectory.FlagReader;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Sums values by key and emits the sums at the end of the input. The source {@code items} is read
 * at {@code rate}, or as fast as possible if that is 0. With a {@code side-rate}, the source {@code
 * side-items} gives each task one more input channel. With {@code unrelated=true}, the job has a
 * second, unconnected copy of the default workload, whose names start with {@code unrelated-}. All
 * tasks of {@code sum} obey {@code STOP_TASK} and {@code SLEEP_IN_CALLS}.
 */
final class SumWorkload implements Workload {
  private static final ValueSpec<Long> SUM = new ValueSpec<>("sum", Long.class);
  private static final int KEY_COUNT = 4096;
  private static final long END_TIMESTAMP = 1L << 61;
  private static final long SLEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

  /** Sets only the log times of a source that is not paced. */
  private static final long UNPACED_PARTITION_RATE = 1_000_000;

  @SuppressWarnings("ArrayRecordComponent")
  record Item(long key, long value, byte[] payload) {}

  private final List<GeneratedLog<Item>> logs = new ArrayList<>();
  private final RunDirectory directory;
  private final long startMillis;
  private final DigestSink sink;
  private final byte[] payload;
  private final String prefix;
  private final List<SumWorkload> unrelatedWorkloads = new ArrayList<>();

  SumWorkload(RunDirectory directory, long startMillis, Parameters parameters) {
    this(directory, startMillis, parameters, "");
    if (parameters.getChoice("unrelated", "false", "true").equals("true")) {
      unrelatedWorkloads.add(
          new SumWorkload(directory, startMillis, new Parameters(Map.of()), "unrelated-"));
    }
  }

  private SumWorkload(
      RunDirectory directory, long startMillis, Parameters parameters, String prefix) {
    this.prefix = prefix;
    this.directory = directory;
    this.startMillis = startMillis;
    sink =
        new DigestSink(
            directory,
            prefix + "sums",
            0,
            parameters.getChoice("keyed-sink", "true", "false").equals("true"));
    payload = new byte[parameters.getInt("payload-bytes", 100, 0)];
    addLog("items", parameters.getInt("partitions", 2, 1), parameters.getLong("rate", 0, 0));
    long sideRate = parameters.getLong("side-rate", 0, 0);
    if (sideRate > 0) {
      addLog("side-items", 1, sideRate);
    }
  }

  @Override
  public void buildGraph(Graph graph) {
    logs.stream()
        .<DataStream<Item>>map(log -> graph.readFrom(log.name(), log, EventTime.ofLogTime()))
        .reduce(DataStream::union)
        .orElseThrow()
        .keyBy(Long.class, Item::key)
        .process(prefix + "sum", Result.class, new SumFunction(directory), SUM)
        .writeTo(sink.name(), sink);
    unrelatedWorkloads.forEach(workload -> workload.buildGraph(graph));
  }

  @Override
  public List<Comparison> compareOutput() {
    var sums = new HashMap<Long, Long>();
    for (GeneratedLog<Item> log : logs) {
      for (int partition = 0; partition < log.partitionCount(); partition++) {
        for (long offset = 0, end = log.readEndOffset(partition); offset < end; offset++) {
          Item item = createItem(partition, offset);
          sums.merge(item.key(), item.value(), Long::sum);
        }
      }
    }
    Digest expected = Digest.EMPTY;
    for (var sum : sums.entrySet()) {
      expected = expected.addResult(new Result(sum.getKey(), 0, sum.getValue()), true);
    }
    var comparisons = new ArrayList<Comparison>();
    comparisons.add(new Comparison(sink.name(), expected, sink.readDigest()));
    unrelatedWorkloads.forEach(workload -> comparisons.addAll(workload.compareOutput()));
    return comparisons;
  }

  private void addLog(String name, int partitionCount, long rate) {
    logs.add(
        new GeneratedLog<>(
            directory,
            prefix + name,
            Item.class,
            this::createItem,
            partitionCount,
            startMillis,
            rate == 0 ? UNPACED_PARTITION_RATE : Math.ceilDiv(rate, partitionCount),
            rate > 0,
            false));
  }

  private Item createItem(int partition, long offset) {
    long hash = Digest.hashPair(partition, offset);
    return new Item(Math.floorMod(hash, KEY_COUNT), hash, payload);
  }

  private static final class SumFunction implements ProcessFunction<Long, Item, Result> {
    private final FlagReader stopTask;
    private final FlagReader sleepInCalls;

    SumFunction(RunDirectory directory) {
      stopTask = directory.createReader(Flag.STOP_TASK);
      sleepInCalls = directory.createReader(Flag.SLEEP_IN_CALLS);
    }

    @Override
    public void processRecord(Item item, ProcessContext<Long, Result> context) {
      stopTask.waitUntilCleared();
      if (sleepInCalls.isSet()) {
        LockSupport.parkNanos(SLEEP_NANOS);
      }
      ValueState<Long> state = context.getState(SUM);
      Long sum = state.get();
      if (sum == null) {
        context.registerTimer(END_TIMESTAMP);
      }
      state.set(sum == null ? item.value() : sum + item.value());
    }

    @Override
    public void handleTimer(long timestamp, ProcessContext<Long, Result> context) {
      context.emit(
          new Result(context.getKey(), 0, Objects.requireNonNull(context.getState(SUM).get())));
    }
  }
}
