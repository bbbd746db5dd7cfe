package io.weir.testing.connector;

import static io.weir.testing.connector.Sample.createSamples;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.abort;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.InvalidPositionException;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The tests that every unbounded {@link Source} must pass. */
@Timeout(300)
public abstract class SourceContract {
  private static final ConnectorContext CONTEXT =
      new ConnectorContext("contract", "contract-1", 1, 1, "input", 1 << 24);

  private final Semaphore wakeUps = new Semaphore(0);
  private final RecordingOutput<Sample> output = new RecordingOutput<>();

  /** Returns a source for a new log with {@code partitionCount} empty partitions. */
  protected abstract Source<Sample> createSource(int partitionCount) throws Exception;

  /** Appends to a partition of the log of the last created source. */
  protected abstract void appendRecords(int partition, List<Sample> records) throws Exception;

  /**
   * Replaces the only partition of the last created source by an empty log of the same name.
   * Override it unless that cannot happen.
   */
  protected void replaceLog() throws Exception {
    abort("the source's log cannot be replaced");
  }

  /**
   * Adds the empty {@code partition} to the log of the last created source. Override it unless that
   * cannot happen.
   */
  protected void addPartition(int partition) throws Exception {
    abort("the source's log cannot gain partitions");
  }

  @Test
  void readsOnlyItsPartitionsInOffsetOrder() throws Exception {
    Source<Sample> source = createSource(3);
    for (int partition = 0; partition < 3; partition++) {
      appendRecords(partition, createSamples(partition * 9000, (partition + 1) * 9000));
    }
    assertThat(source.fetchPartitionCount()).isEqualTo(3);
    try (SourceReader<Sample> reader = createReader(source, 0, SourceReader.EARLIEST_OFFSET)) {
      reader.addPartition(2, SourceReader.EARLIEST_OFFSET);
      pollUntil(reader, () -> output.entries.size() >= 18_000);
    }
    for (int partition : List.of(0, 2)) {
      var entries =
          output.entries.stream().filter(entry -> entry.partition() == partition).toList();
      assertThat(entries.stream().map(RecordingOutput.Entry::value).toList())
          .isEqualTo(createSamples(partition * 9000, (partition + 1) * 9000));
      for (int index = 1; index < entries.size(); index++) {
        RecordingOutput.Entry<Sample> previous = entries.get(index - 1);
        assertThat(previous.nextOffset())
            .isBetween(previous.offset() + 1, entries.get(index).offset());
      }
    }
  }

  @Test
  void stopsWhenRefusedAndResumesFromEachPosition() throws Exception {
    Source<Sample> source = createSource(1);
    appendRecords(0, createSamples(0, 12));
    output.accepting = false;
    String logIdentity = "";
    for (int count = 1; count <= 12; count++) {
      // A position without an identity, as in an old checkpoint, adopts that of the log.
      logIdentity = readAfterRestore(source, count % 3 == 0 ? "" : logIdentity, count);
      assertThat(output.listValues()).isEqualTo(createSamples(0, count));
    }
  }

  @Test
  void refusesAPositionInAReplacedLogOfAnyLength() throws Exception {
    Source<Sample> source = createSource(1);
    appendRecords(0, createSamples(10, 20));
    readAfterRestore(source, "", 10);
    appendRecords(0, createSamples(20, 21));
    String adoptedIdentity = readAfterRestore(source, "", 11);
    long nextOffset = output.nextOffsets.getOrDefault(0, 0L);
    source.checkPosition(CONTEXT, 0, nextOffset, adoptedIdentity);
    replaceLog();
    for (int start = 30; start < 54; start += 8) {
      appendRecords(0, createSamples(start, start + 8));
      assertLogChanged(() -> source.checkPosition(CONTEXT, 0, nextOffset, adoptedIdentity));
      assertLogChanged(() -> readAfterRestore(source, adoptedIdentity, 12));
    }
    assertThat(output.listValues()).isEqualTo(createSamples(10, 21));
  }

  @Test
  void failsWhenTheLogIsReplacedWhileItIsRead() throws Exception {
    try (var reader = createReader(createSource(1), 0, SourceReader.EARLIEST_OFFSET)) {
      appendRecords(0, createSamples(10, 20));
      pollUntil(reader, () -> output.entries.size() >= 10);
      replaceLog();
      appendRecords(0, createSamples(30, 60));
      assertLogChanged(() -> pollUntil(reader, () -> output.entries.size() > 10));
    }
    assertThat(output.listValues()).isEqualTo(createSamples(10, 20));
  }

  @Test
  void reachesAnEndOffsetOnlyAfterAllEarlierRecords() throws Exception {
    try (var reader = createReader(createSource(1), 0, SourceReader.EARLIEST_OFFSET)) {
      for (int count = 0; count <= 3; count++) {
        appendRecords(0, createSamples(Math.max(0, count - 1), count));
        long endOffset;
        do {
          while (reader.pollRecords(output)) {
            assertThat(output.errors).isEmpty();
          }
          endOffset = awaitResult(reader, reader.fetchEndOffset(0));
        } while (endOffset > output.nextOffsets.getOrDefault(0, 0L));
        assertThat(output.listValues()).isEqualTo(createSamples(0, count));
      }
    }
  }

  @Test
  void countsAPartitionThatWasAddedBeforeTheRequest() throws Exception {
    try (var reader = createReader(createSource(1), 0, SourceReader.EARLIEST_OFFSET)) {
      for (int partition = 1; partition <= 2; partition++) {
        int expectedCount = partition;
        addPartition(partition);
        assertThat(awaitResult(reader, reader.fetchPartitionCount())).isEqualTo(partition + 1);
        reader.addPartition(partition, SourceReader.EARLIEST_OFFSET);
        appendRecords(partition, createSamples(partition - 1, partition));
        pollUntil(reader, () -> output.entries.size() >= expectedCount);
      }
    }
    assertThat(output.listValues()).isEqualTo(createSamples(0, 2));
  }

  @Test
  void wakesUpForAppendedRecords() throws Exception {
    try (var reader = createReader(createSource(1), 0, SourceReader.EARLIEST_OFFSET)) {
      for (int count = 1; count <= 3; count++) {
        int expectedCount = count;
        while (reader.pollRecords(output)) {
          assertThat(output.entries).hasSize(count - 1);
        }
        appendRecords(0, createSamples(count - 1, count));
        awaitWakeUp();
        pollUntil(reader, () -> output.entries.size() >= expectedCount);
      }
    }
    assertThat(output.listValues()).isEqualTo(createSamples(0, 3));
    assertThat(output.finishedPartitions).isEmpty();
  }

  /**
   * Continues partition 0 until {@code recordCount} records were read, and returns its identity.
   */
  private String readAfterRestore(Source<Sample> source, String logIdentity, int recordCount)
      throws Exception {
    long offset = output.nextOffsets.getOrDefault(0, SourceReader.EARLIEST_OFFSET);
    try (SourceReader<Sample> reader = source.createReader(CONTEXT, wakeUps::release)) {
      if (logIdentity.isEmpty()) {
        reader.addPartition(0, offset);
      } else {
        reader.restorePartition(0, offset, logIdentity);
        assertThat(reader.getLogIdentity(0)).isEqualTo(logIdentity);
      }
      pollUntil(reader, () -> output.entries.size() >= recordCount);
      return reader.getLogIdentity(0);
    }
  }

  private static void assertLogChanged(ThrowingCallable action) {
    assertThatThrownBy(action)
        .isInstanceOfSatisfying(
            InvalidPositionException.class,
            exception ->
                assertThat(exception.getReason())
                    .isEqualTo(InvalidPositionException.Reason.LOG_CHANGED));
  }

  private <R> R awaitResult(SourceReader<Sample> reader, CompletableFuture<R> request)
      throws Exception {
    var _ = request.whenComplete((_, _) -> wakeUps.release());
    pollUntil(reader, request::isDone);
    return request.join();
  }

  private SourceReader<Sample> createReader(Source<Sample> source, int partition, long offset) {
    SourceReader<Sample> reader = source.createReader(CONTEXT, wakeUps::release);
    reader.addPartition(partition, offset);
    return reader;
  }

  private void pollUntil(SourceReader<Sample> reader, BooleanSupplier condition) throws Exception {
    while (!condition.getAsBoolean()) {
      if (!reader.pollRecords(output) && !condition.getAsBoolean()) {
        awaitWakeUp();
      }
      assertThat(output.errors).isEmpty();
    }
  }

  private void awaitWakeUp() throws InterruptedException {
    assertThat(wakeUps.tryAcquire(1, TimeUnit.MINUTES)).as("the reader calls wakeUp").isTrue();
  }
}
