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
import java.util.Set;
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

  public RepeatedChangeFilter(ClientSettings settings, String topic, RecordPreparer next) {
    this.settings = settings;
    this.topic = topic;
    this.next = next;
  }

  @Override
  public @Nullable CompletableFuture<?> prepareRecord(SourceRecord record) {
    if (record.keyLength < 0) {
      return next.prepareRecord(record);
    }
    CompletableFuture<RecentChanges> request = changesByPartition.get(record.partition);
    if (request == null || request.isCompletedExceptionally()) {
      request = requestChanges(record.partition, record.offset);
      changesByPartition.put(record.partition, request);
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

  private CompletableFuture<RecentChanges> requestChanges(int partition, long endOffset) {
    var request = new CompletableFuture<RecentChanges>();
    Thread.ofPlatform()
        .daemon()
        .name("kafka-recent-changes-" + topic)
        .start(
            () -> {
              try {
                request.complete(fetchChanges(partition, endOffset));
              } catch (IOException | RuntimeException | Error failure) {
                request.completeExceptionally(
                    new IOException(
                        "cannot read the preceding change events: " + failure, failure));
              }
            });
    return request;
  }

  /** Omits transactions: they can be aborted, and a connector that uses them repeats nothing. */
  private RecentChanges fetchChanges(int partition, long endOffset) throws IOException {
    try (var client = new BrokerClient(settings)) {
      TopicDefinition definition = TopicDefinition.fetchDefinition(client, topic);
      var scanner = new LogScanner(client, definition);
      var changes = new RecentChanges(definition.leaders().size());
      long logStartOffset =
          requireNonNull(
              scanner
                  .fetchOffsets(Set.of(partition), ListOffsetsRequest.EARLIEST_TIMESTAMP)
                  .get(partition));
      scanner.scanBatches(
          Map.of(partition, Math.max(logStartOffset, endOffset - changes.maxRowCount)),
          Map.of(partition, endOffset),
          (_, batch) -> {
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
      return changes;
    }
  }
}
