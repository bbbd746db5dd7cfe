package io.weir.runtime.plan;

import static java.util.Objects.requireNonNull;

import io.weir.api.graph.Input;
import io.weir.api.graph.Node;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.SourceStart;
import io.weir.runtime.upgrade.KeyFingerprint;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Records of the job's own input as one port of a keyed operator receives them, with their keys.
 * They are encoded, so that the functions of another JAR can take them. See
 * journal/bugs/key-samples-miss-or-harm.md.
 */
final class InputSamples {
  private static final int MAX_SOURCE_RECORD_COUNT = 1_000;
  private static final int MAX_BYTES = 2 << 20;

  @SuppressWarnings("ArrayRecordComponent")
  private record Sample(
      String sourceId, byte[] encodedSourceRecord, byte[] encodedRecord, String keyHash) {}

  private final String schema;
  private final Map<String, String> schemasBySourceId = new HashMap<>();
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
    for (RecordPath path : RecordPath.listPaths(node, port)) {
      // The state has no record of a source that the update adds.
      if (result.hasCapacity() && plan.findOperator(path.sourceId()) != null) {
        result.scanSource(path, SourceStart.readFrom(plan, path.sourceId()));
      }
    }
    return result;
  }

  boolean isEmpty() {
    return samples.isEmpty();
  }

  /**
   * Returns true if the key function at {@code port} of {@code node} gives one of the samples
   * another key, and the maps and filters before it do not make up for that.
   */
  boolean contradictsKey(Node node, int port) {
    Input input = StateCatalog.getInput(node, port);
    if (Codecs.findIncompatibility(schema, input.type()) != null) {
      return false;
    }
    Codec<?> codec = Codecs.forStoredSchema(input.type(), schema);
    List<RecordPath> paths =
        RecordPath.listPaths(node, port).stream().filter(this::acceptsSourceRecords).toList();
    return samples.stream()
        .anyMatch(
            sample ->
                KeyFingerprint.hashKey(
                            requireNonNull(input.key()),
                            () -> codec.fromBytes(sample.encodedRecord))
                        instanceof String keyHash
                    && !keyHash.equals(sample.keyHash)
                    && !keepsKey(sample, paths));
  }

  private boolean acceptsSourceRecords(RecordPath path) {
    return schemasBySourceId.get(path.sourceId()) instanceof String sourceSchema
        && path.hasSourceCodec()
        && Codecs.findIncompatibility(sourceSchema, path.getSourceType()) == null;
  }

  /** Returns true if {@code paths} give the sample's source record the same key, or drop it. */
  private boolean keepsKey(Sample sample, List<RecordPath> paths) {
    List<RecordPath> sourcePaths =
        paths.stream().filter(path -> path.sourceId().equals(sample.sourceId)).toList();
    List<String> keyHashes =
        sourcePaths.stream()
            .map(path -> hashSourceKey(sample, path))
            .filter(Objects::nonNull)
            .toList();
    return !sourcePaths.isEmpty() && (keyHashes.isEmpty() || keyHashes.contains(sample.keyHash));
  }

  private @Nullable String hashSourceKey(Sample sample, RecordPath path) {
    Codec<?> codec =
        Codecs.forStoredSchema(
            path.getSourceType(), requireNonNull(schemasBySourceId.get(sample.sourceId)));
    return KeyFingerprint.hashKey(
        requireNonNull(path.input().key()),
        () -> requireNonNull(path.mapRecord(codec.fromBytes(sample.encodedSourceRecord))));
  }

  private void scanSource(RecordPath path, @Nullable SourceStart start) throws IOException {
    if (path.hasSourceCodec()) {
      schemasBySourceId.put(path.sourceId(), Codecs.getSchema(path.getSourceType()));
    }
    path.read()
        .source()
        .scanFirstRecords(
            start == null ? List.of() : start.offsets(),
            record -> {
              try {
                addSample(path, record);
              } catch (RuntimeException _) {
                // The codec refuses the record, so no state has it.
              }
              sourceRecordCount++;
              return hasCapacity();
            });
  }

  private boolean hasCapacity() {
    return sourceRecordCount < MAX_SOURCE_RECORD_COUNT && byteCount < MAX_BYTES;
  }

  private void addSample(RecordPath path, Object sourceRecord) {
    // A map may modify its argument.
    byte[] encodedSourceRecord =
        schemasBySourceId.containsKey(path.sourceId())
            ? encodeRecord(path.getSourceType(), sourceRecord)
            : new byte[0];
    if (path.mapRecord(sourceRecord) instanceof Object record
        && KeyFingerprint.hashKey(requireNonNull(path.input().key()), () -> record)
            instanceof String keyHash) {
      byte[] encodedRecord = encodeRecord(path.input().type(), record);
      samples.add(new Sample(path.sourceId(), encodedSourceRecord, encodedRecord, keyHash));
      byteCount += encodedSourceRecord.length + encodedRecord.length;
    }
  }

  @SuppressWarnings("unchecked")
  private static byte[] encodeRecord(Class<?> type, Object record) {
    return Codecs.forType((Class<Object>) type).toBytes(record);
  }
}
