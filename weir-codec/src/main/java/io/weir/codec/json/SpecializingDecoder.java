package io.weir.codec.json;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decodes documents with code generated for one order of the known fields, at first the declared
 * one. On another order or an error that code returns null, and {@link RecordDecoder} reads the
 * document again. A sample of those documents selects the next order, which affects only speed. See
 * journal/json.md.
 */
final class SpecializingDecoder implements Decoder<Object> {
  private static final int SAMPLING_INTERVAL = 1024;
  private static final int MAX_ORDER_COUNT = 8;

  private final RecordDecoder general;
  private final Map<List<Integer>, Specialization> decodersByOrder = new HashMap<>();
  private volatile Specialization specialized;

  private record Specialization(
      CompactDecoder compact, BiFunction<JsonReader, Object, Object> flexible) {}

  SpecializingDecoder(Class<?> type, JsonNaming naming) {
    general = new RecordDecoder(type, naming);
    List<Integer> declaredOrder = IntStream.range(0, general.getFields().size()).boxed().toList();
    specialized = compileOrder(declaredOrder);
    decodersByOrder.put(declaredOrder, specialized);
  }

  @Override
  public Object decodeValue(byte[] array, int offset, int length) throws MalformedRecordException {
    Object value;
    try {
      value = specialized.compact().decodeDocument(array, offset, offset + length);
    } catch (RuntimeException _) {
      // The general decoder reports the exception of the record's constructor.
      value = null;
    }
    return value != null ? value : decodeAnyForm(array, offset, length);
  }

  private Object decodeAnyForm(byte[] array, int offset, int length)
      throws MalformedRecordException {
    var reader = new JsonReader(array, offset, length);
    Object value = specialized.flexible().apply(reader, this);
    if (value == null) {
      reader = new JsonReader(array, offset, length);
      value = decodeAnyOrder(reader);
    }
    if (reader.peekToken() >= 0) {
      throw reader.createError("text after the object");
    }
    return value;
  }

  /** Reads an object inside a document. */
  Object readNested(JsonReader reader) throws MalformedRecordException {
    if (reader.canRewind()) {
      long mark = reader.getMark();
      Object value = specialized.flexible().apply(reader, this);
      if (value != null) {
        return value;
      }
      reader.rewindTo(mark);
    }
    return decodeAnyOrder(reader);
  }

  private Object decodeAnyOrder(JsonReader reader) throws MalformedRecordException {
    @Nullable List<Integer> order =
        ThreadLocalRandom.current().nextInt(SAMPLING_INTERVAL) == 0 ? new ArrayList<>() : null;
    Object value = general.readRecord(reader, order);
    if (order != null) {
      selectOrder(order);
    }
    return value;
  }

  private synchronized void selectOrder(List<Integer> order) {
    if (decodersByOrder.size() < MAX_ORDER_COUNT || decodersByOrder.containsKey(order)) {
      specialized = decodersByOrder.computeIfAbsent(order, this::compileOrder);
    }
  }

  private Specialization compileOrder(List<Integer> order) {
    return new Specialization(
        CompactCompiler.canCompile(general, order)
            ? new WidthSpecializingDecoder(general, order)
            : (_, _, _) -> null,
        OrderCompiler.compileOrder(general, order));
  }
}
