package io.weir.simulation;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.RecordDiverter;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteWriter;
import io.weir.codec.Utf8;
import io.weir.protocol.job.JobSpec;
import io.weir.runtime.plan.Planner;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A destination that, like Kafka, fences in favor of the last writer to open, and whose commits can
 * have an unknown outcome. It takes lines of the form {@code KEY/REST}, and checks P2 and P3 at
 * every publication. A chunk ends with the event count at which it was finished.
 */
final class SimulatedSink implements Sink<String> {
  private static final class Shard {
    int epoch;

    final Map<String, SinkProgress> progressByName = new HashMap<>();

    /** The key is {@code NAME@JOB_SEQUENCE}, since a claim reads only the history of its name. */
    final Map<String, SinkProgress> progressByJob = new HashMap<>();

    /** By sequence, the chunks that the last writer has published ahead of the runtime's calls. */
    final NavigableMap<Long, byte[]> unconfirmedChunks = new TreeMap<>();

    /** Chunks that the next publications may repeat once, in this order. */
    final ArrayDeque<byte[]> repeatableChunks = new ArrayDeque<>();

    boolean consumeRepetition(byte[] chunk) {
      boolean repeated = Arrays.equals(chunk, repeatableChunks.poll());
      if (!repeated) {
        repeatableChunks.clear();
      }
      return repeated;
    }

    void recordProgress(ConnectorContext context, long sequence, String metadata) {
      var progress = new SinkProgress(context.jobSequence(), context.attempt(), sequence, metadata);
      progressByName.put(context.jobName(), progress);
      progressByJob.put(context.jobName() + "@" + context.jobSequence(), progress);
    }

    /** Also ends the connection of the open writer. */
    void copyProgress(Shard source) {
      epoch++;
      progressByName.clear();
      progressByName.putAll(source.progressByName);
      progressByJob.clear();
      progressByJob.putAll(source.progressByJob);
    }
  }

  boolean available = true;
  boolean hashConsistent = true;

  /** Makes the destination unavailable after its next publication, whose response is lost. */
  boolean failsAfterPublication;

  /** Selects the pipelined writers by the sum of their epoch and shard index. */
  IntPredicate pipelineFilter = index -> index % 2 == 0;

  /** Makes each upstream task fail at its start. */
  boolean encoderFails;

  String destination = "log=output";
  String hashDescription = "";
  List<String> fields = List.of();
  List<String> missingFields = List.of();
  int partitionCount = 1;
  long lineCount;

  /** A line that the destination refuses, or null. */
  String refusedLine;

  /** Runs before each call of a {@link RecordDiverter}. */
  Runnable diversionListener = () -> {};

  private final EventQueue queue;
  private final CommitHistory commits;
  private final ExpectedOutput expected;
  private final List<Shard> shards;
  private final MemoryStore.FaultInjector faults;

  SimulatedSink(
      EventQueue queue,
      CommitHistory commits,
      ExpectedOutput expected,
      MemoryStore.FaultInjector faults) {
    this(
        queue,
        commits,
        expected,
        faults,
        IntStream.range(0, 1 + queue.random.nextInt(2)).mapToObj(_ -> new Shard()).toList());
  }

  private SimulatedSink(
      EventQueue queue,
      CommitHistory commits,
      ExpectedOutput expected,
      MemoryStore.FaultInjector faults,
      List<Shard> shards) {
    this.queue = queue;
    this.commits = commits;
    this.expected = expected;
    this.shards = shards;
    this.faults = faults;
  }

  /** Returns a sink with the same destination, which checks against the commits of one region. */
  SimulatedSink selectRegion(JobSpec spec) {
    return new SimulatedSink(queue, commits.getRegion(spec), expected, faults, shards);
  }

  @Override
  public int getShardCount() {
    return shards.size();
  }

  @Override
  public boolean isKeyed() {
    return expected.isOrdered();
  }

  @Override
  public String getDestination() {
    return destination;
  }

  @Override
  public boolean fetchHashConsistency() {
    return hashConsistent;
  }

  @Override
  public String describeHash() {
    return hashDescription;
  }

  @Override
  public List<String> listFields() {
    return fields;
  }

  @Override
  public List<String> fetchMissingFields(List<String> names) {
    return names.stream().filter(missingFields::contains).toList();
  }

  @Override
  public int fetchPartitionCount() {
    return partitionCount;
  }

  @Override
  public SinkEncoder<String> createEncoder() {
    if (encoderFails && !isCalledByPlanner()) {
      throw new IllegalStateException("injected failure");
    }
    return (line, output) -> {
      Utf8.writeText(line + "\n", output);
      return line.substring(0, line.indexOf('/')).hashCode() & Integer.MAX_VALUE;
    };
  }

  @Override
  public ChunkBuilder createChunkBuilder(int partitionCount) {
    var chunk = new ByteWriter();
    return new ChunkBuilder() {
      @Override
      public void addRecord(byte[] array, int offset, int length) {
        chunk.writeBytes(array, offset, length);
      }

      @Override
      public byte[] finishChunk() {
        Utf8.writeText(Long.toString(queue.getEventCount()), chunk);
        byte[] bytes = chunk.toByteArray();
        chunk.setPosition(0);
        return bytes;
      }
    };
  }

  @Override
  public SinkWriter claimShard(ConnectorContext context, int shardIndex, ShardClaim claim)
      throws IOException {
    checkAvailable();
    Shard shard = shards.get(shardIndex);
    int epoch = ++shard.epoch;
    long publishedSequence =
        claim.resolveSequence(
            shard.progressByName.get(context.jobName()),
            jobSequence -> shard.progressByJob.get(context.jobName() + "@" + jobSequence));
    String metadata = claim.createMetadata();
    shard.recordProgress(context, publishedSequence, metadata);
    SinkWriter writer =
        new SinkWriter() {
          private List<byte[]> prepared = List.of();

          @Override
          public void prepareChunks(List<byte[]> chunks, long lastSequence) throws IOException {
            faults.injectFault();
            if (!prepared.isEmpty()) {
              queue.reportViolation("P2: sequence=" + lastSequence + " is a second preparation");
            }
            prepared = chunks;
          }

          @Override
          public long getPublishedSequence() {
            return publishedSequence;
          }

          @Override
          public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
            faults.injectFault();
            checkAvailable();
            if (epoch != shard.epoch) {
              throw new IOException("another writer has opened");
            }
            if (refusedLine != null
                && chunks.stream().anyMatch(chunk -> parseLines(chunk).contains(refusedLine))) {
              throw new RecordRefusedException("injected refusal", null);
            }
            SinkProgress progress = shard.progressByName.get(context.jobName());
            if (lastSequence - chunks.size() != progress.sequence()) {
              queue.reportViolation(
                  "P2: sequence=" + lastSequence + " does not continue " + progress);
            }
            if (chunks.size() < prepared.size()) {
              queue.reportViolation("P2: sequence=" + lastSequence + " omits prepared chunks");
            }
            // Like Kafka's sink, it publishes the prepared chunks in place of the first ones.
            Stream.concat(prepared.stream(), chunks.stream().skip(prepared.size()))
                .filter(chunk -> !shard.consumeRepetition(chunk))
                .forEach(SimulatedSink.this::checkChunk);
            prepared = List.of();
            shard.recordProgress(context, lastSequence, metadata);
            available &= !failsAfterPublication;
            checkAvailable();
            faults.injectFault();
          }

          @Override
          public void publishAcceptedRecords(byte[] chunk, long sequence, RecordDiverter diverter)
              throws IOException {
            var lines = new ArrayList<>(parseLines(chunk));
            if (lines.remove(refusedLine)) {
              diversionListener.run();
              diverter.divertRecords(
                  List.of(new RecordDiverter.RefusedRecord(refusedLine, "refused")));
            }
            publishChunks(
                List.of(String.join("\n", lines).getBytes(StandardCharsets.UTF_8)), sequence);
          }

          @Override
          public void close() {}
        };
    shard.unconfirmedChunks.clear();
    if (!pipelineFilter.test(epoch + shardIndex)) {
      return writer;
    }
    return (epoch + shardIndex) % 4 == 0
        ? new SimulatedPipeline(writer, shard.unconfirmedChunks)
        : new SimulatedIncrementalWriter(writer, shard.unconfirmedChunks, queue, faults);
  }

  /** Returns the progress under the job name of {@code context}, or null. */
  SinkProgress findProgress(ConnectorContext context, int shardIndex) {
    return shards.get(shardIndex).progressByName.get(context.jobName());
  }

  /** A reset may repeat the chunks whose publication no call has confirmed to the runtime. */
  void permitRepetitionOfUnconfirmedChunks() {
    shards.forEach(shard -> shard.repeatableChunks.addAll(shard.unconfirmedChunks.values()));
  }

  /** Returns an action that restores the present progress. */
  Runnable createBackup() {
    List<Shard> copies = shards.stream().map(_ -> new Shard()).toList();
    copyProgress(shards, copies);
    return () -> copyProgress(copies, shards);
  }

  private static void copyProgress(List<Shard> sources, List<Shard> targets) {
    IntStream.range(0, sources.size())
        .forEach(index -> targets.get(index).copyProgress(sources.get(index)));
  }

  private void checkAvailable() throws IOException {
    if (!available) {
      throw new IOException("injected outage");
    }
  }

  private void checkChunk(byte[] chunk) {
    List<String> lines = parseLines(chunk);
    if (Long.parseLong(lines.getLast()) > commits.getCommittedEventCount()) {
      queue.reportViolation(
          "P2: line="
              + lines.getFirst()
              + " is visible, and was staged after committed checkpoint="
              + commits.getCommittedId());
    }
    lineCount += lines.size() - 1;
    lines.subList(0, lines.size() - 1).forEach(expected::checkLine);
  }

  private static List<String> parseLines(byte[] chunk) {
    return new String(chunk, StandardCharsets.UTF_8).lines().toList();
  }

  /** The injected failure is that of a task's start, which the planner's own call would prevent. */
  private static boolean isCalledByPlanner() {
    return StackWalker.getInstance()
        .walk(
            frames ->
                frames.anyMatch(frame -> frame.getClassName().equals(Planner.class.getName())));
  }
}
