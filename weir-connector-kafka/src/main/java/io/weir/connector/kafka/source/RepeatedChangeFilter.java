package io.weir.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.SourceRecord;
import io.weir.codec.json.DebeziumPosition;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Turns the events that Debezium repeats after its restart into heartbeats, unless they are the
 * latest of their rows. It reads the {@link RecentChanges} before a partition's first record from
 * the log, so that no checkpoint stores them. It also reads the log for an event that they cannot
 * decide.
 */
public final class RepeatedChangeFilter implements RecordPreparer {
  private interface Scan<T> {
    T readChanges(ChangeScanner scanner) throws IOException;
  }

  private final ClientSettings settings;
  private final String topic;
  private final RecordPreparer next;
  private final Map<Integer, CompletableFuture<ChangeScanner.Result>> changesByPartition =
      new HashMap<>();

  /** The start offsets of the partitions whose changes the next request also reads. */
  private final Map<Integer, Long> unrequestedOffsets = new HashMap<>();

  public RepeatedChangeFilter(ClientSettings settings, String topic, RecordPreparer next) {
    this.settings = settings;
    this.topic = topic;
    this.next = next;
  }

  @Override
  public void addPartition(int partition, long startOffset) {
    unrequestedOffsets.put(partition, startOffset);
  }

  @Override
  public @Nullable CompletableFuture<?> prepareRecord(SourceRecord record) {
    if (record.keyLength < 0) {
      return next.prepareRecord(record);
    }
    CompletableFuture<ChangeScanner.Result> request = changesByPartition.get(record.partition);
    if (request == null || request.isCompletedExceptionally()) {
      // After a failure each partition has its own request, so that a faulty one blocks no other.
      unrequestedOffsets.put(record.partition, record.offset);
      requestChanges(Map.copyOf(unrequestedOffsets));
      unrequestedOffsets.clear();
      request = requireNonNull(changesByPartition.get(record.partition));
    }
    if (request.state() != CompletableFuture.State.SUCCESS) {
      return request;
    }
    ChangeScanner.Result known = request.resultNow();
    UUID digest =
        UUID.nameUUIDFromBytes(
            Arrays.copyOfRange(
                record.array, record.keyOffset, record.keyOffset + record.keyLength));
    boolean isTombstone = record.valueLength < 0;
    DebeziumPosition position =
        isTombstone
            ? null
            : DebeziumPosition.findPosition(record.array, record.valueOffset, record.valueLength);
    boolean isScanned = record.offset < known.endOffset();
    if (!isScanned
        && (isTombstone || position != null)
        && known.changes().findUndecidedPosition(digest, position)
            instanceof DebeziumPosition undecided) {
      return requestSupersededRecords(
          record.partition, record.offset, known.changes(), undecided.commitMillis());
    }
    boolean isAccepted =
        isTombstone
            ? known.changes().acceptTombstone(digest)
            : known.changes().acceptEvent(digest, position);
    if (!isAccepted
        || (isScanned && known.superseded().get((int) (record.offset - known.startOffset())))) {
      record.keyLength = -1;
      record.valueLength = -1;
    }
    return next.prepareRecord(record);
  }

  private void requestChanges(Map<Integer, Long> endOffsets) {
    var request = startScan(scanner -> scanner.fetchRecentChanges(endOffsets));
    for (int partition : endOffsets.keySet()) {
      changesByPartition.put(
          partition, request.thenApply(changes -> requireNonNull(changes.get(partition))));
    }
  }

  private CompletableFuture<?> requestSupersededRecords(
      int partition, long offset, RecentChanges changes, long commitMillis) {
    var request =
        startScan(
            scanner -> scanner.fetchSupersededRecords(partition, offset, changes, commitMillis));
    changesByPartition.put(partition, request);
    return request;
  }

  private <T> CompletableFuture<T> startScan(Scan<T> scan) {
    var request = new CompletableFuture<T>();
    Thread.ofPlatform()
        .daemon()
        .name("kafka-recent-changes-" + topic)
        .start(
            () -> {
              try (var client = new BrokerClient(settings)) {
                request.complete(scan.readChanges(new ChangeScanner(client, topic)));
              } catch (IOException | RuntimeException | Error failure) {
                request.completeExceptionally(
                    new IOException(
                        "cannot read the preceding change events: " + failure, failure));
              }
            });
    return request;
  }
}
