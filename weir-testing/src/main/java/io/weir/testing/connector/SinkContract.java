package io.weir.testing.connector;

import static io.weir.testing.connector.Sample.createSamples;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.FencedException;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteWriter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/**
 * The tests that every {@link Sink} must pass. They call it as the runtime does around restarts,
 * paused workers and lost replies.
 */
public abstract class SinkContract {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  private interface Opener {
    SinkWriter openWriter() throws IOException;
  }

  private final String jobName = "contract-" + UUID.randomUUID();
  private final List<SinkWriter> writers = new ArrayList<>();

  /** Returns a sink for this test's destination, which is empty at first. Its key is the key. */
  protected abstract Sink<Sample> createSink(int shardCount) throws Exception;

  /** Returns what a consumer sees, with the records of each key in the order of publication. */
  protected abstract List<Sample> readOutput() throws Exception;

  /** Deletes the destination's progress. Unless it is overridden, its test is skipped. */
  protected void deleteProgress() throws Exception {
    abort("the test class does not override deleteProgress");
  }

  @AfterEach
  void closeWriters() {
    writers.forEach(SinkWriter::close);
  }

  @Test
  void showsRecordsOnlyAfterTheirPublication() throws Exception {
    Sink<Sample> sink = createSink(1);
    List<byte[]> chunks = List.of(createChunk(sink, 0, 100), createChunk(sink, 100, 5000));
    SinkWriter writer = openWriter(sink, 1, 1, 0);
    assertThat(writer.getPublishedSequence()).isZero();
    assertThat(readOutput()).isEmpty();
    byte[] copy = chunks.getFirst().clone();
    writer.publishChunks(chunks, 2);
    assertOutput(createSamples(0, 5000));
    assertThat(chunks.getFirst()).as("a published chunk").isEqualTo(copy);
  }

  @Test
  void continuesAfterTheLastPublishedChunk() throws Exception {
    Sink<Sample> sink = createSink(1);
    int sequence = 0;
    for (int attempt : new int[] {1, 1, 2, 5}) {
      SinkWriter writer = openWriter(sink, 1, attempt, 0);
      assertThat(writer.getPublishedSequence()).isEqualTo(sequence);
      writer.publishChunks(
          List.of(createChunk(sink, sequence * 10, sequence * 10 + 10)), ++sequence);
    }
    assertOutput(createSamples(0, 40));
  }

  @Test
  void showsPreparedChunksOnlyAfterTheirPublication() throws Exception {
    Sink<Sample> sink = createSink(1);
    List<byte[]> chunks =
        List.of(createChunk(sink, 0, 10), createChunk(sink, 10, 20), createChunk(sink, 20, 30));
    SinkWriter discarded = openWriter(sink, 1, 1, 0);
    discarded.prepareChunks(List.of(createChunk(sink, 100, 110)), 1);
    assertThat(readOutput()).isEmpty();
    SinkWriter writer = openWriter(sink, 1, 2, 0);
    assertThat(writer.getPublishedSequence()).isZero();
    writer.prepareChunks(chunks.subList(0, 1), 1);
    writer.publishChunks(chunks.subList(0, 1), 1);
    writer.prepareChunks(chunks.subList(1, 2), 2);
    writer.publishChunks(chunks.subList(1, 3), 3);
    assertOutput(createSamples(0, 30));
    assertThat(openWriter(sink, 1, 3, 0).getPublishedSequence()).isEqualTo(3);
  }

  @Test
  void refusesAnEarlierAttempt() throws Exception {
    Sink<Sample> sink = createSink(1);
    openWriter(sink, 1, 2, 0).publishChunks(List.of(createChunk(sink, 0, 10)), 1);
    assertThatThrownBy(() -> openWriter(sink, 1, 1, 0)).isInstanceOf(FencedException.class);
    assertThat(openWriter(sink, 1, 2, 0).getPublishedSequence()).isEqualTo(1);
  }

  @Test
  void ignoresAPausedWriterThatResumes() throws Exception {
    Sink<Sample> sink = createSink(1);
    List<byte[]> chunks = List.of(createChunk(sink, 0, 10), createChunk(sink, 10, 20));
    SinkWriter paused = openWriter(sink, 1, 1, 0);
    openWriter(sink, 1, 2, 0).publishChunks(chunks, 2);
    tryPublication(paused, chunks.subList(0, 1), 1);
    assertOutput(createSamples(0, 20));
    assertThat(openWriter(sink, 1, 3, 0).getPublishedSequence()).isEqualTo(2);
  }

  @Test
  void publishesOnceWhenAnOpeningRacesWithAPublication() throws Exception {
    Sink<Sample> sink = createSink(1);
    SinkWriter writer = openWriter(sink, 1, 1, 0);
    for (int sequence = 1; sequence <= 10; sequence++) {
      List<byte[]> chunks = List.of(createChunk(sink, (sequence - 1) * 200, sequence * 200));
      SinkWriter earlier = writer;
      long lastSequence = sequence;
      var race = CompletableFuture.runAsync(() -> tryPublication(earlier, chunks, lastSequence));
      writer = openWriter(sink, 1, sequence + 1, 0);
      if (writer.getPublishedSequence() < sequence) {
        writer.publishChunks(chunks, sequence);
      }
      race.join();
    }
    assertOutput(createSamples(0, 2000));
  }

  @Test
  void startsALaterSubmissionAtZero() throws Exception {
    Sink<Sample> sink = createSink(1);
    openWriter(sink, 1, 7, 0).publishChunks(List.of(createChunk(sink, 0, 10)), 1);
    SinkWriter later = openWriter(sink, 2, 1, 0);
    assertThat(later.getPublishedSequence()).isZero();
    later.publishChunks(List.of(createChunk(sink, 10, 20)), 1);
    assertOutput(createSamples(0, 20));
  }

  @Test
  void keepsEachKeyInOneShard() throws Exception {
    Sink<Sample> sink = createSink(3);
    Map<Integer, List<Sample>> samplesByShard =
        createSamples(0, 300).stream()
            .collect(
                Collectors.groupingBy(
                    sample -> sink.createEncoder().encodeRecord(sample, new ByteWriter()) % 3));
    assertThat(samplesByShard.keySet()).isSubsetOf(IntStream.range(0, 3).boxed().toList());
    for (var shard : samplesByShard.entrySet()) {
      SinkWriter writer = openWriter(sink, 1, 1, shard.getKey());
      assertThat(writer.getPublishedSequence()).isZero();
      writer.publishChunks(List.of(createChunk(sink, shard.getValue())), 1);
    }
    assertOutput(createSamples(0, 300));
  }

  @Test
  void neverContinuesOverDeletedProgress() throws Exception {
    Sink<Sample> sink = createSink(1);
    List<byte[]> second = List.of(createChunk(sink, 10, 20));
    SinkWriter writer = openWriter(sink, 1, 1, 0);
    writer.publishChunks(List.of(createChunk(sink, 0, 10)), 1);
    deleteProgress();
    assertThatThrownBy(() -> writer.publishChunks(second, 2)).isInstanceOf(IOException.class);
    assertThat(readProgress(sink)).isNull();
    assertThat(openWriter(sink, 1, 1, 0).getPublishedSequence()).isZero();
    assertOutput(createSamples(0, 10));
  }

  @Test
  void keepsTheProgressWhenAClaimIsRefused() throws Exception {
    Sink<Sample> sink = createSink(1);
    assertThat(readProgress(sink)).isNull();
    openWriter(sink, 1, 2, 0);
    assertThat(readProgress(sink)).isEqualTo(new SinkProgress(1, 2, 0));
    openWriter(sink, 1, 3, 0).publishChunks(List.of(createChunk(sink, 0, 10)), 1);
    assertThat(readProgress(sink)).isEqualTo(new SinkProgress(1, 3, 1));
    assertThat(openWriter(sink, 1, 3, 0).getPublishedSequence()).isEqualTo(1);
  }

  @Test
  void recordsTheSequenceOfAClaimAndKeepsEarlierOutput() throws Exception {
    Sink<Sample> sink = createSink(1);
    int attempt = 0;
    for (long sequence : new long[] {0, 7, 0}) {
      claimShard(sink, 1, ++attempt, (_, _) -> sequence);
      SinkWriter writer = openWriter(sink, 1, attempt, 0);
      assertThat(writer.getPublishedSequence()).isEqualTo(sequence);
      writer.publishChunks(
          List.of(createChunk(sink, attempt * 10, attempt * 10 + 10)), sequence + 1);
    }
    assertOutput(createSamples(10, 40));
  }

  @Test
  void returnsAShardToAnEarlierJob() throws Exception {
    Sink<Sample> sink = createSink(1);
    openWriter(sink, 1, 1, 0).publishChunks(List.of(createChunk(sink, 0, 10)), 1);
    openWriter(sink, 2, 1, 0);
    SinkWriter displaced = openWriter(sink, 3, 1, 0);
    SinkWriter writer =
        claimShard(sink, 1, 2, (_, history) -> requireNonNull(history.findProgress(1)).sequence());
    assertThat(writer.getPublishedSequence()).isEqualTo(1);
    tryPublication(displaced, List.of(createChunk(sink, 100, 110)), 1);
    writer.publishChunks(List.of(createChunk(sink, 10, 20)), 2);
    assertThat(readProgress(sink)).isEqualTo(new SinkProgress(1, 2, 2));
    assertOutput(createSamples(0, 20));
  }

  @Test
  void keepsTheMetadataOfTheLastClaim() throws Exception {
    Sink<Sample> sink = createSink(1);
    String metadata = "1,@\" \\".repeat(40);
    claimShard(sink, 1, 1, createMetadataClaim("first"));
    SinkWriter writer = claimShard(sink, 1, 1, createMetadataClaim(metadata));
    writer.publishChunks(List.of(createChunk(sink, 0, 10)), 1);
    var expected = new SinkProgress(1, 1, 1, metadata);
    assertThat(readProgress(sink)).isEqualTo(expected);

    openWriter(sink, 2, 1, 0);
    claimShard(
        sink,
        3,
        1,
        (current, history) -> {
          assertThat(current).isEqualTo(new SinkProgress(2, 1, 0));
          assertThat(history.findProgress(1)).isEqualTo(expected);
          return 0;
        });
  }

  private static ShardClaim createMetadataClaim(String metadata) {
    return new ShardClaim() {
      @Override
      public long resolveSequence(@Nullable SinkProgress current, History history) {
        return 0;
      }

      @Override
      public String createMetadata() {
        return metadata;
      }
    };
  }

  /** Opens a writer, and retries transient errors as the runtime does. */
  protected final SinkWriter openWriter(Sink<?> sink, long jobSequence, int attempt, int shard)
      throws IOException {
    return retryOpening(
        sink, () -> SinkWriters.openWriter(sink, createContext(jobSequence, attempt), shard));
  }

  /** Claims shard 0. */
  protected final SinkWriter claimShard(
      Sink<?> sink, long jobSequence, int attempt, ShardClaim claim) throws IOException {
    return retryOpening(sink, () -> sink.claimShard(createContext(jobSequence, attempt), 0, claim));
  }

  /** Returns the progress of shard 0 that a later job sees, whose claim is then refused. */
  private @Nullable SinkProgress readProgress(Sink<?> sink) {
    var progress = new AtomicReference<@Nullable SinkProgress>();
    var refusal = new IllegalStateException("refused");
    ShardClaim claim =
        (current, _) -> {
          progress.set(current);
          throw refusal;
        };
    assertThatThrownBy(() -> claimShard(sink, 9, 1, claim)).isSameAs(refusal);
    return progress.get();
  }

  private ConnectorContext createContext(long jobSequence, int attempt) {
    return new ConnectorContext(
        jobName, jobName + "-" + jobSequence, jobSequence, attempt, "output", 1 << 24);
  }

  private SinkWriter retryOpening(Sink<?> sink, Opener opener) throws IOException {
    for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(50_000_000)) {
      try {
        sink.fetchPartitionCount();
        writers.add(opener.openWriter());
        return writers.getLast();
      } catch (IOException exception) {
        if (exception instanceof FencedException
            || System.nanoTime() - startNanos > TIMEOUT.toNanos()) {
          throw exception;
        }
      }
    }
  }

  protected static <T> byte[] createChunk(Sink<T> sink, List<T> records) throws IOException {
    SinkEncoder<T> encoder = sink.createEncoder();
    ChunkBuilder builder = sink.createChunkBuilder(sink.fetchPartitionCount());
    var encoded = new ByteWriter();
    for (T record : records) {
      encoded.setPosition(1);
      assertThat(encoder.encodeRecord(record, encoded)).as("the key hash").isNotNegative();
      builder.addRecord(encoded.getArray(), 1, encoded.getPosition() - 1);
    }
    return builder.finishChunk();
  }

  protected final void assertOutput(List<Sample> expected) throws Exception {
    assertThat(readOutput().stream().collect(Collectors.groupingBy(Sample::key)))
        .isEqualTo(expected.stream().collect(Collectors.groupingBy(Sample::key)));
  }

  private static byte[] createChunk(Sink<Sample> sink, int start, int end) throws IOException {
    return createChunk(sink, createSamples(start, end));
  }

  private static void tryPublication(SinkWriter writer, List<byte[]> chunks, long lastSequence) {
    try {
      writer.publishChunks(chunks, lastSequence);
    } catch (IOException _) {
      // A replaced writer may fail, and the output shows whether it did harm.
    }
  }
}
