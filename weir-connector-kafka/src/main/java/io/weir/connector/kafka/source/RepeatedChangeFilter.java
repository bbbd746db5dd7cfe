package io.weir.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.SourceRecord;
import io.weir.codec.json.DebeziumPosition;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.client.LogScanner;
import io.weir.connector.kafka.client.TopicDefinition;
import java.io.IOException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Turns the events that Debezium repeats after its restart into heartbeats, unless they are the
 * latest of their rows. It reads the {@link RecentChanges} before a partition's first record from
 * the log, so that no checkpoint stores them.
 */
public final class RepeatedChangeFilter implements RecordPreparer {
  private final ClientSettings settings;
  private final String topic;
  private final RecordPreparer next;
  private final Map<Integer, CompletableFuture<RecentChanges>> changesByPartition = new HashMap<>();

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
    CompletableFuture<RecentChanges> request = changesByPartition.get(record.partition);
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
    byte[] key =
        Arrays.copyOfRange(record.array, record.keyOffset, record.keyOffset + record.keyLength);
    if (!acceptRecord(
        request.resultNow(), key, record.array, record.valueOffset, record.valueLength)) {
      record.keyLength = -1;
      record.valueLength = -1;
    }
    return next.prepareRecord(record);
  }

  private static boolean acceptRecord(
      RecentChanges changes, byte[] key, byte[] array, int start, int valueLength) {
    return valueLength < 0
        ? changes.acceptTombstone(key)
        : changes.acceptEvent(key, DebeziumPosition.findPosition(array, start, valueLength));
  }

  private void requestChanges(Map<Integer, Long> endOffsets) {
    var request = new CompletableFuture<Map<Integer, RecentChanges>>();
    for (int partition : endOffsets.keySet()) {
      changesByPartition.put(
          partition, request.thenApply(changes -> requireNonNull(changes.get(partition))));
    }
    Thread.ofPlatform()
        .daemon()
        .name("kafka-recent-changes-" + topic)
        .start(
            () -> {
              try {
                request.complete(fetchChanges(endOffsets));
              } catch (IOException | RuntimeException | Error failure) {
                request.completeExceptionally(
                    new IOException(
                        "cannot read the preceding change events: " + failure, failure));
              }
            });
  }

  /** Omits transactions: they can be aborted, and a connector that uses them repeats nothing. */
  private Map<Integer, RecentChanges> fetchChanges(Map<Integer, Long> endOffsets)
      throws IOException {
    try (var client = new BrokerClient(settings)) {
      TopicDefinition definition = TopicDefinition.fetchDefinition(client, topic);
      var scanner = new LogScanner(client, definition);
      var fetched = new HashMap<Integer, RecentChanges>();
      var startOffsets =
          new HashMap<>(
              scanner.fetchOffsets(endOffsets.keySet(), ListOffsetsRequest.EARLIEST_TIMESTAMP));
      endOffsets.forEach(
          (partition, endOffset) -> {
            var changes = new RecentChanges(definition.leaders().size());
            fetched.put(partition, changes);
            startOffsets.merge(partition, endOffset - changes.maxRowCount, Math::max);
          });
      scanner.scanBatches(
          startOffsets,
          endOffsets,
          (partition, batch) -> {
            RecentChanges changes = requireNonNull(fetched.get(partition));
            long endOffset = requireNonNull(endOffsets.get(partition));
            if (!batch.isTransactional()) {
              for (Record record : batch) {
                if (record.hasKey() && record.offset() < endOffset) {
                  byte[] value = record.hasValue() ? Utils.toArray(record.value()) : new byte[0];
                  var _ =
                      acceptRecord(
                          changes, Utils.toArray(record.key()), value, 0, record.valueSize());
                }
              }
            }
            return true;
          });
      return fetched;
    }
  }
}
