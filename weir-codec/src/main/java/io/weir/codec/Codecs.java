package io.weir.codec;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Codec;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/**
 * Binary codecs derived from types. An unsupported type causes an IllegalArgumentException that
 * names the component.
 */
public final class Codecs {
  private static final ClassValue<DerivedCodec<?>> CODECS =
      new ClassValue<>() {
        @Override
        protected DerivedCodec<?> computeValue(Class<?> type) {
          Shape shape = Shape.describeType(type);
          return new DerivedCodec<>(
              CodecBuilder.compileWriter(shape),
              CodecBuilder.compileReader(shape, shape, type.getSimpleName()));
        }
      };

  /** Each reader is a new class, which the JIT compiler has to compile again. */
  private static final ClassValue<Map<String, Codec<?>>> CODECS_BY_STORED_SCHEMA =
      new ClassValue<>() {
        @Override
        protected Map<String, Codec<?>> computeValue(Class<?> type) {
          return new ConcurrentHashMap<>();
        }
      };

  private record DerivedCodec<T>(
      BiFunction<Object, ByteWriter, Object> writer, BiFunction<ByteReader, Object, Object> reader)
      implements Codec<T> {
    @Override
    public void writeValue(T value, ByteWriter output) {
      var _ = writer.apply(value, output);
    }

    @Override
    @SuppressWarnings("unchecked")
    public T readValue(ByteReader input) {
      return (T) reader.apply(input, input);
    }
  }

  /** What {@link #forEarlierSchema} does with a component that the schema lacks. */
  public enum AddedValues {
    OMIT,
    /** Any value but the component's default causes an IllegalStateException. */
    REFUSE
  }

  private Codecs() {}

  @SuppressWarnings("unchecked")
  public static <T> Codec<T> forType(Class<T> type) {
    return (Codec<T>) CODECS.get(type);
  }

  /**
   * Returns the function behind {@link Codec#writeValue} of {@code type}. Each type's has its own
   * class, so a call site that sees only one inlines it.
   */
  public static BiFunction<Object, ByteWriter, ?> getWriter(Class<?> type) {
    return CODECS.get(type).writer();
  }

  /**
   * Returns the text that describes the binary form of {@code type}. It contains no record class
   * names.
   */
  public static String getSchema(Class<?> type) {
    return Shape.describeType(type).toSchema();
  }

  /**
   * Returns the schema of a key type. Keys are compared by their bytes, so a Set or Map in {@code
   * type} causes an IllegalArgumentException.
   */
  public static String getKeySchema(Class<?> type) {
    Shape shape = Shape.describeType(type);
    if (shape.containsSetOrMap()) {
      throw new IllegalArgumentException(
          "keyType="
              + type.getName()
              + " contains a Set or Map, whose iteration order is undefined: use a sorted List");
    }
    return shape.toSchema();
  }

  /**
   * Returns a codec that reads values of {@code storedSchema} as {@code type}. Components may have
   * been added, removed, reordered or widened from int to long; constants and subtypes may have
   * been added.
   */
  @SuppressWarnings("unchecked")
  public static <T> Codec<T> forStoredSchema(Class<T> type, String storedSchema) {
    return (Codec<T>)
        CODECS_BY_STORED_SCHEMA
            .get(type)
            .computeIfAbsent(storedSchema, _ -> compileStoredCodec(type, storedSchema));
  }

  private static Codec<?> compileStoredCodec(Class<?> type, String storedSchema) {
    return new DerivedCodec<>(
        CODECS.get(type).writer(),
        CodecBuilder.compileReader(
            Shape.parseSchema(storedSchema), Shape.describeType(type), type.getSimpleName()));
  }

  /**
   * Returns a codec that reads and writes values of {@code type} in {@code earlierSchema}.
   * Components, constants and subtypes may have been added or reordered. Writing an added constant
   * or subtype causes an IllegalStateException.
   */
  public static <T> Codec<T> forEarlierSchema(
      Class<T> type, String earlierSchema, AddedValues addedValues) {
    Shape earlier = Shape.parseSchema(earlierSchema);
    Shape current = Shape.describeType(type);
    return new DerivedCodec<>(
        CodecBuilder.compileWriter(earlier, current, addedValues),
        CodecBuilder.compileReader(earlier, current, type.getSimpleName()));
  }

  /** Returns true if values of {@code type} contain no array and no collection. */
  public static boolean isImmutable(Class<?> type) {
    return Shape.describeType(type).isImmutable();
  }

  /** Returns true if {@code type} is immutable and {@code equals} compares its binary form. */
  public static boolean hasValueEquality(Class<?> type) {
    return Shape.describeType(type).hasValueEquality();
  }

  /** Returns why {@link #forStoredSchema} would fail, or null. */
  public static @Nullable String findIncompatibility(String storedSchema, Class<?> type) {
    try {
      forStoredSchema(type, storedSchema);
      return null;
    } catch (IllegalArgumentException exception) {
      return exception.getMessage();
    }
  }
}
