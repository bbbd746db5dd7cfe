package io.weir.runtime.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodType;
import java.lang.reflect.Constructor;
import java.lang.reflect.ParameterizedType;
import java.lang.reflect.RecordComponent;
import java.lang.reflect.Type;
import java.math.BigDecimal;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Generates values of a type. Each scalar in them, a <em>leaf</em>, depends only on its path and on
 * the sample's index, so two versions of a type have equal values in their common leaves. Plans
 * store keys of these values, which therefore must never change.
 *
 * <p>Numbers are positive and fit an {@code int}, and strings have only digits. So a cast or a
 * normalization that real keys may never have needed changes no sample's key either. The numbers of
 * each sample are at most four times those of the one before it, since the job's code may take one
 * as a size or a decimal scale.
 */
final class SampleRecords {
  private record Scalar(String kind, IntFunction<Object> factory) {}

  @FunctionalInterface
  private interface Generator {
    @Nullable Object createValue(int sampleIndex, @Nullable String changedLeaf)
        throws ReflectiveOperationException;
  }

  static final int SAMPLE_COUNT = 32;

  /** The lowest number of the first sample is 2 to this power. */
  private static final int MIN_EXPONENT = 2;

  /**
   * That of the last samples. Beyond it, a loop that multiplies an {@code int} until it reaches a
   * number would overflow and never end.
   */
  private static final int MAX_EXPONENT = 27;

  private static final Map<Class<?>, Scalar> SCALARS =
      Map.ofEntries(
          defineScalar(Boolean.class, "boolean", number -> number % 2 == 0),
          defineScalar(Byte.class, "byte", number -> (byte) (number % 100)),
          defineScalar(Short.class, "short", number -> (short) (number % Short.MAX_VALUE)),
          defineScalar(Character.class, "char", number -> (char) ('0' + number % 10)),
          defineScalar(Integer.class, "integer", number -> number),
          defineScalar(Long.class, "integer", number -> (long) number),
          defineScalar(Float.class, "float", number -> number % 10_000 / 4f),
          defineScalar(Double.class, "double", number -> number / 4.0),
          defineScalar(String.class, "string", Integer::toString),
          defineScalar(Instant.class, "instant", Instant::ofEpochSecond),
          defineScalar(LocalDate.class, "date", number -> LocalDate.ofEpochDay(number % 30_000)),
          defineScalar(Duration.class, "duration", Duration::ofMillis),
          defineScalar(UUID.class, "uuid", number -> new UUID(number, number)),
          defineScalar(BigDecimal.class, "decimal", BigDecimal::valueOf),
          defineScalar(byte[].class, "bytes", number -> Integer.toString(number).getBytes(UTF_8)),
          defineScalar(int[].class, "ints", number -> new int[] {number, number / 2}),
          defineScalar(long[].class, "longs", number -> new long[] {number, number / 2}),
          defineScalar(double[].class, "doubles", number -> new double[] {number, number / 2.0}));

  private final List<String> leaves = new ArrayList<>();
  private final Set<Class<?>> enclosingTypes = new HashSet<>();
  private final Generator generator;

  SampleRecords(Class<?> type) {
    generator = createGenerator(type, "record");
  }

  /** Returns each leaf as {@code PATH:KIND}, without spaces. Equal ones have equal values. */
  List<String> getLeaves() {
    return leaves;
  }

  static String getPath(String leaf) {
    return leaf.substring(0, leaf.indexOf(':'));
  }

  /** Returns a sample, in which {@code changedLeaf} has another value. */
  @Nullable Object createSample(int sampleIndex, @Nullable String changedLeaf)
      throws ReflectiveOperationException {
    return generator.createValue(sampleIndex, changedLeaf);
  }

  private Generator createGenerator(Type type, String path) {
    if (type instanceof ParameterizedType generic) {
      return createCollectionGenerator(generic, path);
    }
    if (!(type instanceof Class<?> valueType) || !enclosingTypes.add(valueType)) {
      return (_, _) -> null;
    }
    Generator result = createClassGenerator(valueType, path);
    enclosingTypes.remove(valueType);
    return result;
  }

  private Generator createClassGenerator(Class<?> type, String path) {
    Class<?> boxedType = MethodType.methodType(type).wrap().returnType();
    if (SCALARS.get(boxedType) instanceof Scalar scalar) {
      return addLeaf(path, scalar);
    }
    if (type.isEnum()) {
      return addChoice(
          path, Arrays.stream(type.getEnumConstants()).map(Enum.class::cast).toList(), Enum::name);
    }
    if (type.isSealed()) {
      return createSubtypeGenerator(type, path);
    }
    return type.isRecord() ? createRecordGenerator(type, path) : (_, _) -> null;
  }

  private Generator createRecordGenerator(Class<?> type, String path) {
    RecordComponent[] components = type.getRecordComponents();
    List<Generator> generators =
        Arrays.stream(components)
            .map(each -> createGenerator(each.getGenericType(), path + "." + each.getName()))
            .toList();
    Class<?>[] types =
        Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
    return (sampleIndex, changedLeaf) -> {
      var arguments = new @Nullable Object[types.length];
      for (int index = 0; index < arguments.length; index++) {
        arguments[index] = generators.get(index).createValue(sampleIndex, changedLeaf);
      }
      Constructor<?> constructor = type.getDeclaredConstructor(types);
      constructor.setAccessible(true);
      return constructor.newInstance(arguments);
    };
  }

  private Generator createSubtypeGenerator(Class<?> type, String path) {
    record Subtype(String name, Generator generator) {}
    List<Subtype> subtypes =
        Arrays.stream(type.getPermittedSubclasses())
            .map(
                subtype ->
                    new Subtype(
                        subtype.getSimpleName(),
                        createGenerator(subtype, path + "." + subtype.getSimpleName())))
            .toList();
    Generator choice = addChoice(path, subtypes, Subtype::name);
    return (sampleIndex, changedLeaf) ->
        choice.createValue(sampleIndex, changedLeaf) instanceof Subtype subtype
            ? subtype.generator().createValue(sampleIndex, changedLeaf)
            : null;
  }

  /** A collection has one element. */
  private Generator createCollectionGenerator(ParameterizedType type, String path) {
    Type[] arguments = type.getActualTypeArguments();
    Generator first = createGenerator(arguments[0], path + "[0]");
    if (type.getRawType() == Map.class) {
      Generator second = createGenerator(arguments[1], path + "[1]");
      return (index, leaf) ->
          Collections.singletonMap(first.createValue(index, leaf), second.createValue(index, leaf));
    }
    return type.getRawType() == Set.class
        ? (index, leaf) -> Collections.singleton(first.createValue(index, leaf))
        : (index, leaf) -> Collections.singletonList(first.createValue(index, leaf));
  }

  /** Another set of names makes another leaf, since it changes which option a sample has. */
  private <T> Generator addChoice(String path, List<T> options, Function<T, String> naming) {
    List<T> sorted = options.stream().sorted(Comparator.comparing(naming)).toList();
    String kind = "choice-" + Integer.toHexString(sorted.stream().map(naming).toList().hashCode());
    return addLeaf(path, new Scalar(kind, number -> sorted.get(number % sorted.size())));
  }

  private Generator addLeaf(String path, Scalar scalar) {
    String leaf = path + ":" + scalar.kind();
    leaves.add(leaf);
    return (sampleIndex, changedLeaf) -> {
      var random = new SplittableRandom((long) path.hashCode() << 32 | sampleIndex);
      int minNumber = 1 << Math.min(MIN_EXPONENT + sampleIndex, MAX_EXPONENT);
      int usualNumber = random.nextInt(minNumber);
      int number = leaf.equals(changedLeaf) ? random.nextInt(minNumber) : usualNumber;
      return scalar.factory().apply(minNumber + number);
    };
  }

  private static Map.Entry<Class<?>, Scalar> defineScalar(
      Class<?> type, String kind, IntFunction<Object> factory) {
    return Map.entry(type, new Scalar(kind, factory));
  }
}
