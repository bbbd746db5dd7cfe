package io.weir.codec;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.codec.Codecs.AddedValues;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Derives writers and readers from shapes. A reader converts from a stored shape, which is the
 * current one unless the job has been upgraded: components, constants and subtypes match by name.
 */
@SuppressWarnings("UnusedMethod") // Found by name.
final class CodecBuilder {
  private static final MethodType WRITER =
      MethodType.methodType(void.class, Object.class, ByteWriter.class);
  private static final MethodType READER = MethodType.methodType(Object.class, ByteReader.class);

  private CodecBuilder() {}

  static BiFunction<Object, ByteWriter, Object> compileWriter(Shape shape) {
    return compileWriter(shape, shape, AddedValues.REFUSE);
  }

  static BiFunction<Object, ByteWriter, Object> compileWriter(
      Shape stored, Shape source, AddedValues added) {
    return Handles.compileHandle(createWriter(stored, source, added));
  }

  /**
   * Returns a reader that ignores its second argument. An incompatible {@code target} causes an
   * IllegalArgumentException.
   */
  static BiFunction<ByteReader, Object, Object> compileReader(
      Shape stored, Shape target, String path) {
    return compileReader(createReader(stored, target, path));
  }

  private static BiFunction<ByteReader, Object, Object> compileReader(MethodHandle reader) {
    return Handles.compileHandle(MethodHandles.dropArguments(reader, 1, Object.class));
  }

  /** Returns a handle of (value, ByteWriter) that writes a {@code source} as {@code stored}. */
  private static MethodHandle createWriter(Shape stored, Shape source, AddedValues added) {
    if (!stored.kind().equals(source.kind())) {
      throw new IllegalArgumentException(
          "type=" + source.getType().getName() + " was " + stored.kind());
    }
    return switch (stored.kind()) {
      case "record" -> createRecordWriter(stored, source, added);
      case "enum" ->
          stored.names().equals(source.names())
              ? findMethod("writeEnum")
              : findMethod("writeEnumByName").bindTo(stored.names());
      case "union" -> createUnionWriter(stored, source, added);
      case "list", "set", "map" ->
          findMethod("writeElements")
              .bindTo(
                  IntStream.range(0, stored.children().size())
                      .mapToObj(
                          index ->
                              Handles.compileHandle(
                                  createNullableWriter(
                                      stored.children().get(index),
                                      source.children().get(index),
                                      added)))
                      .toList());
      default -> Scalars.findMethod("write", source.getUnboxedKind());
    };
  }

  private static MethodHandle createRecordWriter(Shape stored, Shape source, AddedValues added) {
    var steps = new ArrayList<MethodHandle>();
    String path = source.getType().getSimpleName();
    for (int storedIndex = 0; storedIndex < stored.names().size(); storedIndex++) {
      int index = findMember(stored, storedIndex, source, path);
      steps.add(
          bindComponent(
              createNullableWriter(
                  stored.children().get(storedIndex), source.children().get(index), added),
              source,
              index));
    }
    for (int index = 0; index < source.names().size(); index++) {
      if (added == AddedValues.REFUSE && !stored.names().contains(source.names().get(index))) {
        MethodHandle check =
            MethodHandles.collectArguments(
                findMethod("checkDefault").bindTo(path + "." + source.names().get(index)),
                0,
                createDefaultSupplier(source, index).asType(MethodType.methodType(Object.class)));
        steps.add(bindComponent(check, source, index));
      }
    }
    return Handles.chainSteps(WRITER, steps);
  }

  /** Turns a writer of a component into one of its record. */
  private static MethodHandle bindComponent(MethodHandle writer, Shape source, int index) {
    var record = RecordType.of(source.getType());
    MethodHandle accessor = record.findAccessor(record.components().get(index));
    return MethodHandles.filterArguments(
            writer.asType(WRITER.changeParameterType(0, accessor.type().returnType())), 0, accessor)
        .asType(WRITER);
  }

  /** Writes the index of the value's subtype, and then the value. */
  private static MethodHandle createUnionWriter(Shape stored, Shape source, AddedValues added) {
    List<Shape> subtypes = source.children();
    MethodHandle result = createSubtypeWriter(stored, source, subtypes.size() - 1, added);
    for (int index = subtypes.size() - 2; index >= 0; index--) {
      result =
          MethodHandles.guardWithTest(
              Handles.findMethod(MethodHandles.lookup(), Class.class, "isInstance")
                  .bindTo(subtypes.get(index).getType()),
              createSubtypeWriter(stored, source, index, added),
              result);
    }
    return result;
  }

  private static MethodHandle createSubtypeWriter(
      Shape stored, Shape source, int index, AddedValues added) {
    int storedIndex = stored.names().indexOf(source.names().get(index));
    if (storedIndex < 0) {
      return MethodHandles.dropArguments(
          findMethod("rejectMember").bindTo(source.names().get(index)), 0, WRITER.parameterList());
    }
    return MethodHandles.foldArguments(
        createWriter(stored.children().get(storedIndex), source.children().get(index), added)
            .asType(WRITER),
        1,
        MethodHandles.insertArguments(
            Handles.findMethod(MethodHandles.lookup(), ByteWriter.class, "writeVarInt"),
            1,
            storedIndex));
  }

  private static MethodHandle createNullableWriter(Shape stored, Shape source, AddedValues added) {
    MethodHandle writer = createWriter(stored, source, added);
    return stored.isSelfContained()
        ? writer
        : MethodHandles.guardWithTest(
            findMethod("writePresence"), writer.asType(WRITER), MethodHandles.empty(WRITER));
  }

  /**
   * Returns a handle of (ByteReader). If {@code target} is null, the result only serves to skip the
   * value.
   */
  private static MethodHandle createReader(Shape stored, @Nullable Shape target, String path) {
    boolean widened =
        target != null
            && stored.getUnboxedKind().equals("int")
            && target.getUnboxedKind().equals("long");
    if (target != null && !widened && !stored.getUnboxedKind().equals(target.getUnboxedKind())) {
      throw new IllegalArgumentException(
          path + " changed from " + stored.kind() + " to " + target.kind());
    }
    List<Integer> indexes = IntStream.range(0, stored.names().size()).boxed().toList();
    return switch (stored.kind()) {
      case "record" -> createRecordReader(stored, target, path);
      case "enum" ->
          findMethod("readEnum")
              .bindTo(
                  indexes.stream()
                      .map(
                          index ->
                              target == null
                                  ? index
                                  : target.getType()
                                      .getEnumConstants()[findMember(stored, index, target, path)])
                      .toArray());
      case "union" -> createUnionReader(stored, target, path);
      case "list", "set", "map" ->
          MethodHandles.insertArguments(
              findMethod("readElements"),
              0,
              stored.kind(),
              indexes.stream()
                  .map(
                      index ->
                          compileReader(
                              createNullableReader(
                                  stored.children().get(index),
                                  target == null ? null : target.children().get(index),
                                  path + "[]")))
                  .toList());
      default -> {
        MethodHandle reader = Scalars.findMethod("read", stored.getUnboxedKind());
        yield widened ? reader.asType(READER.changeReturnType(long.class)) : reader;
      }
    };
  }

  private static MethodHandle createUnionReader(Shape stored, @Nullable Shape target, String path) {
    var cases = new MethodHandle[stored.names().size()];
    for (int index = 0; index < cases.length; index++) {
      Shape subtype =
          target == null ? null : target.children().get(findMember(stored, index, target, path));
      MethodHandle reader =
          createReader(stored.children().get(index), subtype, stored.names().get(index));
      cases[index] = MethodHandles.dropArguments(reader.asType(READER), 0, int.class);
    }
    return MethodHandles.foldArguments(
        MethodHandles.tableSwitch(findMethod("rejectSubtype"), cases),
        Handles.findMethod(MethodHandles.lookup(), ByteReader.class, "readVarInt"));
  }

  private static MethodHandle createNullableReader(
      Shape stored, @Nullable Shape target, String path) {
    MethodHandle reader = createReader(stored, target, path);
    if (stored.isSelfContained()) {
      return reader;
    }
    if (target != null && target.getType().isPrimitive()) {
      throw new IllegalArgumentException(
          path + " may be null in stored values, and is now " + target.kind());
    }
    return MethodHandles.guardWithTest(
        Scalars.findMethod("read", "boolean"), reader.asType(READER), MethodHandles.empty(READER));
  }

  /**
   * Reads the stored components in order. Those that {@code target} lacks are dropped, and its new
   * ones are zero, null or empty.
   */
  private static MethodHandle createRecordReader(
      Shape stored, @Nullable Shape target, String path) {
    int storedCount = stored.names().size();
    var readers = new MethodHandle[storedCount];
    List<String> targetNames = target == null ? List.of() : target.names();
    for (int index = 0; index < storedCount; index++) {
      int targetIndex = targetNames.indexOf(stored.names().get(index));
      readers[index] =
          createNullableReader(
              stored.children().get(index),
              target == null || targetIndex < 0 ? null : target.children().get(targetIndex),
              path + "." + stored.names().get(index));
    }
    if (target != null && WideRecordReader.isWide(target.getType())) {
      return WideRecordReader.createReader(
          stored, target, List.of(readers), index -> createDefaultSupplier(target, index));
    }
    MethodHandle constructor =
        target == null
            ? MethodHandles.zero(Object.class)
            : RecordType.of(target.getType()).findConstructor();
    for (int index = 0; index < storedCount; index++) {
      int targetIndex = targetNames.indexOf(stored.names().get(index));
      if (targetIndex >= 0) {
        readers[index] =
            readers[index].asType(
                READER.changeReturnType(constructor.type().parameterType(targetIndex)));
      }
    }
    for (int index = targetNames.size() - 1; index >= 0; index--) {
      if (!stored.names().contains(targetNames.get(index))) {
        constructor =
            MethodHandles.collectArguments(
                constructor, index, createDefaultSupplier(requireNonNull(target), index));
      }
    }
    Class<?> resultType = constructor.type().returnType();
    var storedType =
        MethodType.methodType(
            resultType,
            Arrays.stream(readers)
                .map(reader -> reader.type().returnType())
                .toArray(Class<?>[]::new));
    constructor =
        MethodHandles.permuteArguments(
            constructor,
            storedType,
            targetNames.stream()
                .mapToInt(stored.names()::indexOf)
                .filter(index -> index >= 0)
                .toArray());
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(constructor, 0, readers),
        READER.changeReturnType(resultType),
        new int[storedCount]);
  }

  /** Returns a handle without parameters for the value of an added component. */
  private static MethodHandle createDefaultSupplier(Shape record, int componentIndex) {
    Class<?> type = record.children().get(componentIndex).getType();
    RecordType recordType = RecordType.of(record.getType());
    if (recordType.findDefaultValue(recordType.components().get(componentIndex))
        instanceof MethodHandle declared) {
      return declared;
    }
    return Shape.COLLECTION_KINDS.containsKey(type)
        ? findMethod("createContainer")
            .bindTo(Shape.COLLECTION_KINDS.get(type))
            .asType(MethodType.methodType(type))
        : MethodHandles.zero(type);
  }

  private static Object createContainer(String kind) {
    return switch (kind) {
      case "map" -> new LinkedHashMap<>();
      case "set" -> new LinkedHashSet<>();
      default -> new ArrayList<>();
    };
  }

  private static int findMember(Shape stored, int storedIndex, Shape target, String path) {
    int index = target.names().indexOf(stored.names().get(storedIndex));
    if (index < 0) {
      throw new IllegalArgumentException(
          path + " no longer has " + stored.names().get(storedIndex));
    }
    return index;
  }

  private static MethodHandle findMethod(String name) {
    return Handles.findMethod(MethodHandles.lookup(), CodecBuilder.class, name);
  }

  private static boolean writePresence(@Nullable Object value, ByteWriter output) {
    Scalars.writeBoolean(value != null, output);
    return value != null;
  }

  @SuppressWarnings("EnumOrdinal") // The schema maps ordinals to names.
  private static void writeEnum(Enum<?> value, ByteWriter output) {
    output.writeVarInt(value.ordinal());
  }

  private static void writeEnumByName(List<String> storedNames, Enum<?> value, ByteWriter output) {
    int index = storedNames.indexOf(value.name());
    if (index < 0) {
      rejectMember(value.name());
    }
    output.writeVarInt(index);
  }

  private static void checkDefault(
      String path, @Nullable Object defaultValue, @Nullable Object value, ByteWriter output) {
    if (!Objects.deepEquals(defaultValue, value)) {
      rejectMember(path + ", whose value is not its default");
    }
  }

  private static void rejectMember(String name) {
    throw new IllegalStateException("the earlier schema lacks " + name);
  }

  private static Object readEnum(Object[] constants, ByteReader input) {
    return constants[input.readVarInt()];
  }

  private static Object rejectSubtype(int index, ByteReader input) {
    throw new IndexOutOfBoundsException(
        "subtypeIndex="
            + index
            + " before position="
            + input.getPosition()
            + " is not in the schema");
  }

  private static void writeElements(
      List<BiFunction<Object, ByteWriter, Object>> writers, Object value, ByteWriter output) {
    Collection<?> elements =
        value instanceof Map<?, ?> map ? map.entrySet() : (Collection<?>) value;
    output.writeVarInt(elements.size());
    for (Object element : elements) {
      if (element instanceof Map.Entry<?, ?> entry) {
        var _ = writers.getFirst().apply(entry.getKey(), output);
        var _ = writers.getLast().apply(entry.getValue(), output);
      } else {
        var _ = writers.getFirst().apply(element, output);
      }
    }
  }

  @SuppressWarnings("unchecked")
  private static Object readElements(
      String kind, List<BiFunction<ByteReader, Object, Object>> readers, ByteReader input) {
    Object container = createContainer(kind);
    for (int remaining = Scalars.readCount(input, 1); remaining > 0; remaining--) {
      Object element = readers.getFirst().apply(input, input);
      if (kind.equals("map")) {
        ((Map<Object, Object>) container).put(element, readers.getLast().apply(input, input));
      } else {
        ((Collection<Object>) container).add(element);
      }
    }
    return container;
  }
}
