package io.weir.format.avro;

import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.codec.json.JsonNaming;
import io.weir.format.registry.RegistryDecoder;
import io.weir.format.registry.RegistryEncoder;
import io.weir.format.registry.RegistrySchema;
import io.weir.format.registry.SchemaRegistry;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.avro.AvroRuntimeException;
import org.apache.avro.NameValidator;
import org.apache.avro.Schema;

/**
 * Decoders and encoders of Avro in a schema registry's wire format. The type is a record or a
 * scalar: boolean, int, long, float, double, their boxes, String, byte[], Instant, LocalDate, UUID,
 * BigDecimal or an enum. Components may also be records, lists and String-keyed maps.
 */
public final class Avro {
  private static final String SCHEMA_TYPE = "AVRO";

  /** All tasks of a worker share the generated code, so that it is compiled once. */
  private static final ClassValue<Map<List<Object>, Object>> CACHE =
      new ClassValue<>() {
        @Override
        protected Map<List<Object>, Object> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private Avro() {}

  /**
   * Returns a decoder of each schema that has the fields of {@code type}. Others are skipped. A
   * component that a schema lacks needs {@code Nullable} or {@code DefaultFor}.
   *
   * @throws IllegalArgumentException if {@code type} has no Avro form
   */
  @SuppressWarnings("unchecked")
  public static <T> Decoder<T> createDecoder(
      SchemaRegistry registry, Class<T> type, JsonNaming naming) {
    AvroSchemas.checkType(type, naming);
    return new RegistryDecoder<>(
        registry,
        SCHEMA_TYPE,
        schema ->
            (Decoder<T>)
                CACHE
                    .get(type)
                    .computeIfAbsent(
                        List.of(schema, naming),
                        _ -> ReaderCompiler.compileDecoder(parseSchema(schema), type, naming)));
  }

  /**
   * Returns an encoder with the schema that {@code type} implies.
   *
   * @param subject by convention the topic's name with {@code -value}
   */
  public static <T> Encoder<T> createEncoder(
      SchemaRegistry registry, String subject, Class<T> type, JsonNaming naming) {
    return createEncoder(
        registry, subject, type, naming, AvroSchemas.deriveSchema(type, naming).toString());
  }

  /**
   * Returns an encoder with the schema {@code schemaJson}. A field without a component gets its
   * default.
   *
   * @throws IllegalArgumentException if the schema cannot take the values of {@code type}
   */
  @SuppressWarnings("unchecked")
  public static <T> Encoder<T> createEncoder(
      SchemaRegistry registry,
      String subject,
      Class<T> type,
      JsonNaming naming,
      String schemaJson) {
    AvroSchemas.checkType(type, naming);
    var schema = new RegistrySchema(SCHEMA_TYPE, schemaJson, List.of());
    var payloadEncoder =
        (Encoder<T>)
            CACHE
                .get(type)
                .computeIfAbsent(
                    List.of(schemaJson, naming),
                    _ -> new AvroWriters(naming).createEncoder(parseSchema(schema), type));
    return new RegistryEncoder<>(registry, subject, schema, payloadEncoder);
  }

  private static Schema parseSchema(RegistrySchema schema) {
    try {
      // Registries have schemas that earlier versions of Avro accepted, with any namespace.
      var parser = new Schema.Parser(NameValidator.NO_VALIDATION).setValidateDefaults(false);
      return parseSchema(schema, parser, new HashSet<>());
    } catch (AvroRuntimeException exception) {
      throw new IllegalArgumentException(
          "the Avro schema is invalid: " + exception.getMessage(), exception);
    }
  }

  /** The parser keeps the named types of the references. */
  private static Schema parseSchema(
      RegistrySchema schema, Schema.Parser parser, Set<String> parsedNames) {
    for (RegistrySchema.Reference reference : schema.references()) {
      if (parsedNames.add(reference.name())) {
        var _ = parseSchema(reference.schema(), parser, parsedNames);
      }
    }
    return parser.parse(schema.text());
  }
}
