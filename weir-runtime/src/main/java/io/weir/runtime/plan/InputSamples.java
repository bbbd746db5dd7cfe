package io.weir.runtime.plan;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.graph.Operation;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.SourceStart;
import io.weir.runtime.upgrade.KeyFingerprint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Records of the job's own input as one port of a keyed operator receives them, with their keys.
 * They are encoded, so that the key function of another JAR can take them. See
 * journal/bugs/key-samples-miss-or-harm.md.
 */
final class InputSamples {
  private static final int MAX_SOURCE_RECORD_COUNT = 1_000;
  private static final int MAX_BYTES = 1 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record Sample(byte[] encodedRecord, String keyHash) {}

  private final String schema;
  private final List<Sample> samples = new ArrayList<>();
  private int sourceRecordCount;
  private long byteCount;

  private InputSamples(String schema) {
    this.schema = schema;
  }

  /**
   * Reads the first records of the sources that reach {@code port} of {@code node} through maps and
   * filters alone. {@code plan} is that of the state. Blocks.
   */
  static InputSamples readSamples(Node node, int port, JobPlan plan) throws IOException {
    var result = new InputSamples(Codecs.getSchema(StateCatalog.getInput(node, port).type()));
    for (Input input : node.inputs()) {
      if (input.port() == port) {
        result.scanInput(input, plan, record -> result.addSample(input, record));
      }
    }
    return result;
  }

  boolean isEmpty() {
    return samples.isEmpty();
  }

  /** Returns true if the key function of {@code input} gives one of the samples another key. */
  boolean contradictsKey(Input input) {
    if (Codecs.findIncompatibility(schema, input.type()) != null) {
      return false;
    }
    Codec<?> codec = Codecs.forStoredSchema(input.type(), schema);
    return samples.stream()
        .anyMatch(
            sample ->
                KeyFingerprint.hashKey(
                            requireNonNull(input.key()),
                            () -> codec.fromBytes(sample.encodedRecord))
                        instanceof String keyHash
                    && !keyHash.equals(sample.keyHash));
  }

  @SuppressWarnings("unchecked")
  private void scanInput(Input input, JobPlan plan, Consumer<Object> consumer) throws IOException {
    if (input.output().tag() != null) {
      return;
    }
    Node producer = input.output().node();
    Consumer<Object> upstreamConsumer;
    switch (producer.operation()) {
      case Operation.Read<?> read -> {
        scanSource(producer.name(), read, plan, consumer);
        return;
      }
      case Operation.Convert<?, ?> map ->
          upstreamConsumer =
              record -> consumer.accept(((Function<Object, ?>) map.function()).apply(record));
      case Operation.Filter<?> filter ->
          upstreamConsumer =
              record -> {
                if (((Predicate<Object>) filter.function()).test(record)) {
                  consumer.accept(record);
                }
              };
      default -> {
        return;
      }
    }
    for (Input upstream : producer.inputs()) {
      scanInput(upstream, plan, upstreamConsumer);
    }
  }

  private void scanSource(
      String sourceId, Operation.Read<?> read, JobPlan plan, Consumer<Object> consumer)
      throws IOException {
    // The state has no record of a source that the update adds.
    if (!hasCapacity() || plan.findOperator(sourceId) == null) {
      return;
    }
    SourceStart start = SourceStart.readFrom(plan, sourceId);
    read.source()
        .scanFirstRecords(
            start == null ? List.of() : start.offsets(),
            record -> {
              try {
                consumer.accept(record);
              } catch (RuntimeException | AssertionError | StackOverflowError _) {
                // A repair may have skipped this record, or the source may have rejected it.
              }
              sourceRecordCount++;
              return hasCapacity();
            });
  }

  private boolean hasCapacity() {
    return sourceRecordCount < MAX_SOURCE_RECORD_COUNT && byteCount < MAX_BYTES;
  }

  @SuppressWarnings("unchecked")
  private void addSample(Input input, Object record) {
    if (KeyFingerprint.hashKey(requireNonNull(input.key()), () -> record)
        instanceof String keyHash) {
      byte[] encodedRecord = Codecs.forType((Class<Object>) input.type()).toBytes(record);
      samples.add(new Sample(encodedRecord, keyHash));
      byteCount += encodedRecord.length;
    }
  }
}
