package io.weir.codec.json;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.Codecs;
import io.weir.codec.RecordType;
import java.lang.invoke.MethodType;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Decoders of the change events that Debezium writes with Kafka Connect's JSON converter, with or
 * without its {@code {"schema", "payload"}} wrapper.
 */
public final class DebeziumJson {
  private static final Literal SCHEMA_PREFIX = Literal.encodeText("\"schema\"");

  private DebeziumJson() {}

  /**
   * Returns a decoder of an event's row after the change, which is empty for a deletion. It throws
   * an IllegalStateException for a change whose result the event lacks: a TRUNCATE, or a row that
   * has a placeholder for a component or does not fit {@code rowType}. A reject would leave a join
   * with the former row.
   */
  public static <T extends Record> Decoder<Optional<T>> createChangeDecoder(
      Class<T> rowType, JsonNaming naming) {
    var rowDecoder = (SpecializingDecoder) (Decoder<?>) Json.createDecoder(rowType, naming);
    Set<String> columnNames =
        Set.copyOf(
            RecordType.of(rowType).components().stream().map(naming::convertComponent).toList());
    return (array, offset, length) ->
        Optional.ofNullable(
            rowType.cast(
                readPayload(
                    array, offset, length, reader -> readChange(reader, rowDecoder, columnNames))));
  }

  /**
   * Returns a decoder of an event's key: a record of its columns, or the value of its only column.
   */
  @SuppressWarnings("unchecked")
  public static <K> Decoder<K> createKeyDecoder(Class<K> keyType, JsonNaming naming) {
    var _ = Codecs.getKeySchema(keyType);
    var boxedType = (Class<K>) MethodType.methodType(keyType).wrap().returnType();
    FieldDecoder.ValueReader valueReader = FieldDecoder.createReader(boxedType, naming);
    FieldDecoder.ValueReader keyReader =
        keyType.isRecord() ? valueReader : reader -> readOnlyField(reader, valueReader);
    return (array, offset, length) -> {
      Object key = readPayload(array, offset, length, keyReader);
      if (key == null) {
        throw new MalformedRecordException("the key's payload is null");
      }
      return boxedType.cast(key);
    };
  }

  /** The converter writes a wrapper's schema first, and no column of a key is an object or null. */
  static @Nullable Object readPayload(
      byte[] array, int offset, int length, FieldDecoder.ValueReader payloadReader)
      throws MalformedRecordException {
    var reader = new JsonReader(array, offset, length);
    Object payload;
    if (skipSchema(reader)) {
      if (!reader.continueContainer('}') || !reader.readString().equals("payload")) {
        throw reader.createError("expected the field payload after the schema");
      }
      reader.expectToken(':');
      payload = reader.consumeNull() ? null : payloadReader.readValue(reader);
      reader.expectToken('}');
    } else {
      reader = new JsonReader(array, offset, length);
      payload = payloadReader.readValue(reader);
    }
    if (reader.peekToken() >= 0) {
      throw reader.createError("text after the object");
    }
    return payload;
  }

  /** Returns false, at any position, if the document has no wrapper. */
  private static boolean skipSchema(JsonReader reader) throws MalformedRecordException {
    if (!reader.enterContainer('{', '}')
        || reader.peekToken() != '"'
        || !reader.consumeLiteral(SCHEMA_PREFIX)) {
      return false;
    }
    reader.expectToken(':');
    boolean isSchema = reader.peekToken() == '{' || reader.peekToken() == 'n';
    reader.skipValue();
    return isSchema;
  }

  private static @Nullable Object readChange(
      JsonReader reader, SpecializingDecoder rowDecoder, Set<String> columnNames)
      throws MalformedRecordException {
    String operation = "";
    Object row = null;
    for (boolean more = reader.enterContainer('{', '}');
        more;
        more = reader.continueContainer('}')) {
      String name = reader.readString();
      reader.expectToken(':');
      switch (name) {
        case "op" -> operation = reader.readString();
        case "after" ->
            row = reader.consumeNull() ? null : readRow(reader, rowDecoder, columnNames);
        default -> reader.skipValue();
      }
    }
    if (operation.equals("d")) {
      return null;
    }
    if (operation.equals("t")) {
      throw new IllegalStateException(
          "the change event has op=\"t\", a TRUNCATE, and does not name the rows that a join must remove. Run skip-record, which keeps them, and write a tombstone for each that the table no longer has");
    }
    if (!operation.equals("c") && !operation.equals("u") && !operation.equals("r")) {
      throw new MalformedRecordException(
          "op=\"" + operation + "\" of the change event is none of c, u, r and d");
    }
    if (row == null) {
      throw createRowFailure("field after is missing");
    }
    return row;
  }

  private static Object readRow(
      JsonReader reader, SpecializingDecoder rowDecoder, Set<String> columnNames) {
    try {
      long mark = reader.getMark();
      DebeziumPlaceholders.checkRow(reader, columnNames);
      reader.rewindTo(mark);
      return rowDecoder.readNested(reader);
    } catch (MalformedRecordException exception) {
      throw createRowFailure(String.valueOf(exception.getMessage()));
    }
  }

  private static IllegalStateException createRowFailure(String cause) {
    return new IllegalStateException(
        "the row of the change event does not fit the row type: %s. Update the job with a type that fits. Or correct the row in its table, and run skip-record, which keeps the former row until that change"
            .formatted(cause));
  }

  private static @Nullable Object readOnlyField(
      JsonReader reader, FieldDecoder.ValueReader valueReader) throws MalformedRecordException {
    reader.expectToken('{');
    var _ = reader.readString();
    reader.expectToken(':');
    Object value = valueReader.readValue(reader);
    if (reader.peekToken() == ',') {
      throw reader.createError("a key of several columns needs a record as its type");
    }
    reader.expectToken('}');
    return value;
  }
}
