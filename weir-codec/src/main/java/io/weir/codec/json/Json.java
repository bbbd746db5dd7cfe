package io.weir.codec.json;

import io.weir.api.io.Decoder;
import io.weir.api.io.Encoder;
import io.weir.codec.Codecs;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * JSON decoders and encoders derived from record types, whose components may be boolean, int, long,
 * double, their boxes, String, Instant, LocalDate, BigDecimal, enums, records, and lists and
 * String-keyed maps of these.
 */
public final class Json {
  private static final ClassValue<Map<List<Object>, Object>> CACHE =
      new ClassValue<>() {
        @Override
        protected Map<List<Object>, Object> computeValue(Class<?> type) {
          // Refuses recursive types.
          Codecs.getSchema(type);
          return new ConcurrentHashMap<>();
        }
      };

  private Json() {}

  /**
   * Returns a strict decoder of one RFC 8259 object in UTF-8, nested at most 64 deep. Unknown
   * fields are ignored. A known field must appear once and not be null, unless its component is
   * {@code Nullable}. An IllegalArgumentException from the record's constructor also makes the
   * input malformed.
   */
  @SuppressWarnings("unchecked")
  public static <T extends Record> Decoder<T> createDecoder(Class<T> type, JsonNaming naming) {
    return (Decoder<T>)
        CACHE
            .get(type)
            .computeIfAbsent(
                List.of(Decoder.class, naming), _ -> new SpecializingDecoder(type, naming));
  }

  /** Returns an encoder that writes every component, in order and without white space. */
  @SuppressWarnings("unchecked")
  public static <T extends Record> Encoder<T> createEncoder(Class<T> type, JsonNaming naming) {
    return (Encoder<T>)
        CACHE
            .get(type)
            .computeIfAbsent(
                List.of(Encoder.class, naming), _ -> JsonWriters.createEncoder(type, naming));
  }
}
