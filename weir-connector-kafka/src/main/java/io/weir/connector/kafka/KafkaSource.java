package io.weir.connector.kafka;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.KeyDecoder;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.ServerIdProvider;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.StartPosition;
import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.DebeziumJson;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.client.BrokerClient;
import io.weir.connector.kafka.client.ClientSettings;
import io.weir.connector.kafka.client.LogOffsets;
import io.weir.connector.kafka.client.TopicLayout;
import io.weir.connector.kafka.source.KafkaReader;
import io.weir.connector.kafka.source.PartitionCursor;
import io.weir.connector.kafka.source.PartitionIdentity;
import io.weir.connector.kafka.source.PositionValidator;
import io.weir.connector.kafka.source.RepeatedChangeFilter;
import io.weir.connector.kafka.source.StartResolver;
import io.weir.connector.kafka.source.TombstoneExpiry;
import io.weir.connector.kafka.source.TombstoneRetention;
import io.weir.connector.kafka.source.TopicFetcher;
import io.weir.connector.kafka.source.TopicMonitor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Reads a topic with {@code read_committed} isolation, from its {@link #startFrom start}, and
 * discovers added partitions. It commits offsets to the consumer group {@code weir-<job name>} once
 * a checkpoint covers them, or to {@code weir-<job name>.<source id>} if another source of the job
 * reads the topic too.
 */
public final class KafkaSource<T> implements Source<T>, ServerIdProvider {
  /** Kafka's default `broker.session.timeout.ms` replaces a dead leader after about 9 s. */
  private static final long FAILOVER_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(20);

  private static final long RETRY_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private interface StartQuery<R> {
    R runQuery(StartResolver resolver) throws IOException;
  }

  private final ClientSettings settings;
  private final String topic;
  private final Class<T> type;
  private final SourceFormat<T> format;
  private final boolean bounded;
  private final boolean sharesTopic;
  private final StartPosition start;

  /** Creates a source that decodes only the values. */
  public KafkaSource(KafkaSettings settings, String topic, Class<T> type, Decoder<T> decoder) {
    this(settings, topic, type, SourceFormat.ofValues(decoder));
  }

  private KafkaSource(KafkaSettings settings, String topic, Class<T> type, SourceFormat<T> format) {
    this(settings.getClientSettings(), topic, type, format, false, false, StartPosition.earliest());
  }

  private KafkaSource(
      ClientSettings settings,
      String topic,
      Class<T> type,
      SourceFormat<T> format,
      boolean bounded,
      boolean sharesTopic,
      StartPosition start) {
    this.start = start;
    this.sharesTopic = sharesTopic;
    this.settings = settings;
    this.topic = topic;
    this.type = type;
    this.format = format;
    this.bounded = bounded;
  }

  /**
   * Returns a source whose decoder sees each record's key, headers and timestamp. It also sees
   * tombstones, unless the source has a key decoder.
   */
  public static <T> KafkaSource<T> ofRecords(
      KafkaSettings settings, String topic, Class<T> type, KafkaRecordDecoder<T> decoder) {
    return new KafkaSource<>(settings, topic, type, new SourceFormat<>(null, decoder, null));
  }

  /**
   * Returns a source of a join's versions from a table's change events in Debezium's JSON. A
   * deletion removes its key from the join.
   *
   * @param keyType that of the primary key's column, or a record of its columns. The join must know
   *     the versions by that key.
   */
  public static <T extends Record, K> KafkaSource<T> ofDebezium(
      KafkaSettings settings, String topic, Class<T> rowType, Class<K> keyType, JsonNaming naming) {
    Decoder<K> keyDecoder = DebeziumJson.createKeyDecoder(keyType, naming);
    var decoder =
        new DebeziumDecoder<>(DebeziumJson.createChangeDecoder(rowType, naming), keyDecoder);
    return ofRecords(settings, topic, rowType, decoder).withKeyDecoder(keyType, keyDecoder);
  }

  /**
   * Returns this source with an end: each partition's last stable offset when the reader first
   * fetches it. After a recovery, an unfinished partition ends at its offset at that time.
   */
  public KafkaSource<T> toBounded() {
    return new KafkaSource<>(settings, topic, type, format, true, sharesTopic, start);
  }

  /**
   * Returns this source with another start than the earliest offsets. It applies only while the job
   * has no position for this source. A window that could contain an earlier record is withheld, and
   * a source of a join's versions still starts at the earliest offsets.
   */
  public KafkaSource<T> startFrom(StartPosition position) {
    return new KafkaSource<>(settings, topic, type, format, bounded, sharesTopic, position);
  }

  /**
   * Returns this source with tombstones that delete their key from each temporal join whose
   * versions it feeds. {@code keyDecoder} must return the key by which the join knows the versions.
   */
  public <K> KafkaSource<T> withKeyDecoder(Class<K> keyType, Decoder<K> keyDecoder) {
    return new KafkaSource<>(
        settings,
        topic,
        type,
        format.withKeyDecoder(new KeyDecoder<>(keyType, keyDecoder)),
        bounded,
        sharesTopic,
        start);
  }

  @Override
  public KafkaSource<T> withOtherSources(List<Source<?>> otherSources) {
    boolean shared =
        otherSources.stream()
            .anyMatch(
                each ->
                    each instanceof KafkaSource<?> other
                        && other.topic.equals(topic)
                        && other.settings.getAddresses().sharesServerWith(settings.getAddresses()));
    return new KafkaSource<>(settings, topic, type, format, bounded, shared, start);
  }

  @Override
  public @Nullable KeyDecoder<?> getKeyDecoder() {
    return format.keyDecoder();
  }

  @Override
  public boolean hasVariableEnd() {
    return bounded;
  }

  @Override
  public Class<T> getRecordType() {
    return type;
  }

  @Override
  public boolean isBounded() {
    return bounded;
  }

  @Override
  public void adoptServerIds(Map<String, String> jobParameters) {
    settings.adoptServerIds(jobParameters);
  }

  @Override
  public Map<String, String> fetchServerIds() throws IOException {
    return settings.fetchServerIds();
  }

  @Override
  public void checkConnection() throws IOException {
    BrokerClient.checkConnections(settings);
  }

  @Override
  public int fetchPartitionCount() throws IOException {
    if (format.keyDecoder() != null) {
      try (var client = new BrokerClient(settings)) {
        var _ = client.fetchLayout(topic);
        var _ = TombstoneRetention.fetchSetting(client, topic);
      }
    }
    return BrokerClient.fetchPartitionCount(settings, topic);
  }

  @Override
  public StartPosition getStartPosition() {
    return start;
  }

  @Override
  public List<OffsetRange> fetchStartRanges(StartPosition position) throws IOException {
    return queryStart(resolver -> resolver.fetchRanges(position));
  }

  @Override
  public long fetchMaxSkippedTime(
      List<Long> startOffsets,
      @Nullable ToLongFunction<? super T> timeFunction,
      long latenessMillis)
      throws IOException {
    return queryStart(
        resolver ->
            resolver.fetchMaxSkippedTime(
                startOffsets,
                timeFunction == null
                    ? null
                    : (partition, record) -> decodeTime(partition, record, timeFunction),
                latenessMillis));
  }

  /** An outage that outlasts {@code timeout} ends the scan, as a log that is too long does. */
  @Override
  public void scanSkippedTimes(
      List<Long> startOffsets,
      ToLongFunction<? super T> timeFunction,
      Duration timeout,
      LongConsumer timeConsumer) {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      try (var client = new BrokerClient(settings)) {
        new StartResolver(client, topic)
            .scanSkippedTimes(
                startOffsets,
                (partition, record) -> decodeTime(partition, record, timeFunction),
                deadlineNanos,
                timeConsumer);
        return;
      } catch (IOException | UncheckedIOException _) {
        LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
      }
    }
  }

  @Override
  public void scanFirstRecords(List<Long> startOffsets, Predicate<? super T> visitor)
      throws IOException {
    try (var client = new BrokerClient(settings)) {
      new StartResolver(client, topic)
          .scanFirstRecords(
              startOffsets,
              (partition, record) -> {
                T value;
                try {
                  value = decodeValue(partition, record);
                } catch (UncheckedIOException unavailable) {
                  throw unavailable;
                } catch (RuntimeException _) {
                  return true;
                }
                return value == null || visitor.test(value);
              });
    }
  }

  /**
   * Returns {@link StartResolver#NO_TIME} for a heartbeat, a deletion or a malformed record, and
   * {@link StartResolver#UNKNOWN_TIME} for one that would fail the job.
   */
  private long decodeTime(
      int partition,
      org.apache.kafka.common.record.internal.Record record,
      ToLongFunction<? super T> timeFunction) {
    try {
      T value = decodeValue(partition, record);
      return value == null ? StartResolver.NO_TIME : timeFunction.applyAsLong(value);
    } catch (UncheckedIOException unavailable) {
      throw unavailable;
    } catch (RuntimeException _) {
      return StartResolver.UNKNOWN_TIME;
    }
  }

  /** Returns null for a heartbeat, a deletion or a malformed record. */
  private @Nullable T decodeValue(
      int partition, org.apache.kafka.common.record.internal.Record record) {
    if ((!record.hasKey() && record.valueSize() <= 0)
        || (!record.hasValue() && format.keyDecoder() != null)) {
      return null;
    }
    KafkaRecord copy =
        KafkaRecord.of(
            partition,
            record.offset(),
            record.timestamp(),
            Utils.toNullableArray(record.key()),
            Utils.toNullableArray(record.value()),
            Stream.of(record.headers())
                .map(header -> new KafkaHeader(header.key(), header.value()))
                .toList());
    try {
      return format.recordDecoder().decodeRecord(copy);
    } catch (MalformedRecordException _) {
      return null;
    }
  }

  /**
   * Retries with new metadata while a leader or a group's coordinator is being elected, or the
   * decoder's schema registry does not answer.
   */
  private <R> R queryStart(StartQuery<R> query) throws IOException {
    long deadlineNanos = System.nanoTime() + FAILOVER_TIMEOUT_NANOS;
    while (true) {
      try (var client = new BrokerClient(settings)) {
        return query.runQuery(new StartResolver(client, topic));
      } catch (IOException | UncheckedIOException exception) {
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw exception;
        }
        LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
      }
    }
  }

  @Override
  public Optional<OffsetRange> fetchOffsetRange(int partition) throws IOException {
    try (var client = new BrokerClient(settings)) {
      TopicLayout layout = client.fetchLayout(topic);
      if (partition >= layout.leaders().size()) {
        throw new IOException(
            "topic=%s has partitionCount=%d, and the job reads partition=%d: add partitions to the topic"
                .formatted(topic, layout.leaders().size(), partition));
      }
      return Optional.of(LogOffsets.fetchOffsetRange(client, layout, partition));
    }
  }

  @Override
  public void checkPosition(
      ConnectorContext context, int partition, long nextOffset, String logIdentity)
      throws IOException {
    try (var client = new BrokerClient(settings)) {
      new PositionValidator(topic, getGroup(context))
          .checkPosition(
              client,
              new PartitionCursor(partition, nextOffset, PartitionIdentity.parseText(logIdentity)));
    }
  }

  /**
   * Retries with new metadata during a failover. A partition for which no leader answers within
   * {@link #FAILOVER_TIMEOUT_NANOS} starts at 0, so that no removal goes undetected.
   */
  @Override
  public SequencedMap<String, String> fetchInitialIdentities() throws IOException {
    long deadlineNanos = System.nanoTime() + FAILOVER_TIMEOUT_NANOS;
    try (var client = new BrokerClient(settings)) {
      TopicLayout layout = client.fetchLayout(topic);
      Map<Integer, Long> offsets = new HashMap<>(LogOffsets.fetchStartOffsets(client, layout));
      while (offsets.size() < layout.leaders().size() && System.nanoTime() - deadlineNanos < 0) {
        LockSupport.parkNanos(RETRY_INTERVAL_NANOS);
        TopicLayout current = client.fetchLayout(topic);
        if (!current.topicId().equals(layout.topicId())) {
          offsets.clear();
        }
        layout = current;
        LogOffsets.fetchStartOffsets(client, layout).forEach(offsets::putIfAbsent);
      }
      PartitionIdentity identity = PartitionIdentity.UNKNOWN.withTopicId(layout.topicId());
      var identities = new LinkedHashMap<String, String>();
      for (int index = 0; index < layout.leaders().size(); index++) {
        identities.put(
            topic + "/" + layout.topicId() + "/" + index,
            identity.withStartOffset(offsets.getOrDefault(index, 0L)).formatText());
      }
      return identities;
    }
  }

  @Override
  public String createStartIdentity(long startOffset) {
    return PartitionIdentity.UNKNOWN.withStartOffset(startOffset).formatText();
  }

  /** Only {@code accept-log} in a source with a key decoder accepts expired tombstones. */
  @Override
  public String mergeRepairedIdentity(
      String previousIdentity, String repairedIdentity, boolean acceptsLog) {
    PartitionIdentity.EndSample sample =
        TombstoneExpiry.selectRepairedSample(
            PartitionIdentity.parseText(previousIdentity),
            acceptsLog && format.keyDecoder() != null);
    return sample == null
        ? repairedIdentity
        : PartitionIdentity.parseText(repairedIdentity).withEndSample(sample).formatText();
  }

  @Override
  public SourceReader<T> createReader(ConnectorContext context, Runnable wakeUp) {
    String group = getGroup(context);
    ClientSettings shared = settings.withSharedConnections(context);
    SourceFormat.ReaderParts<T> parts = format.createReaderParts();
    return new KafkaReader<>(
        new TopicFetcher(
            shared, topic, group, bounded, format.keyDecoder() != null, context, wakeUp),
        new TopicMonitor(shared, topic),
        parts.decoder(),
        format.recordDecoder() instanceof DebeziumDecoder
            ? new RepeatedChangeFilter(settings, topic, requireNonNull(parts.preparer()))
            : parts.preparer(),
        wakeUp);
  }

  private String getGroup(ConnectorContext context) {
    return "weir-" + context.jobName() + (sharesTopic ? "." + context.operatorId() : "");
  }
}
