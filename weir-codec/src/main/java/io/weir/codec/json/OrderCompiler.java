package io.weir.codec.json;

import io.weir.api.io.MalformedRecordException;
import io.weir.codec.Handles;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.List;
import java.util.function.BiFunction;

/** Generates decoders for one order of a record's fields. They return null on any other input. */
final class OrderCompiler {
  private OrderCompiler() {}

  /**
   * Returns a decoder of documents whose known fields have the indexes {@code order}. It ignores
   * its second argument.
   */
  static BiFunction<JsonReader, Object, Object> compileOrder(
      RecordDecoder general, List<Integer> order) {
    if (order.isEmpty()) {
      // finishObject must follow a field, or it would accept a leading comma.
      return (_, _) -> null;
    }
    MethodHandle handle =
        guardHandle(findMethod("finishObject").bindTo(general), createConstructor(general, order));
    for (int position = order.size() - 1; position >= 0; position--) {
      int index = order.get(position);
      FieldDecoder field = general.getFields().get(index);
      handle = foldValue(handle, field.createHandle());
      handle = guardHandle(createSeekHandle(general, index, position == 0), handle);
    }
    handle =
        guardHandle(
            MethodHandles.insertArguments(findReaderMethod("enterContainer"), 1, '{', '}'), handle);
    handle =
        MethodHandles.catchException(
            handle,
            Exception.class,
            MethodHandles.empty(MethodType.methodType(Object.class, Exception.class)));
    return Handles.compileHandle(MethodHandles.dropArguments(handle, 1, Object.class));
  }

  /**
   * Returns {@link #seekField}, preceded by a comparison with the compact form of the field's
   * start. That comparison is a separate handle so that it is small enough to be inlined with its
   * constants.
   */
  private static MethodHandle createSeekHandle(RecordDecoder general, int index, boolean first) {
    FieldDecoder field = general.getFields().get(index);
    Literal compactForm =
        first
            ? field.prefix()
            : Literal.encodeText("," + JsonWriters.quoteText(field.name()) + ":");
    return MethodHandles.guardWithTest(
        MethodHandles.insertArguments(findReaderMethod("consumeLiteral"), 1, compactForm),
        MethodHandles.dropArguments(
            MethodHandles.constant(boolean.class, true), 0, JsonReader.class),
        MethodHandles.insertArguments(
            findMethod("seekField"), 0, general, index, field.prefix(), first));
  }

  /**
   * Returns a handle that passes the result of {@code read} to {@code target} as first argument.
   */
  private static MethodHandle foldValue(MethodHandle target, MethodHandle read) {
    List<Class<?>> previousValues =
        target.type().parameterList().subList(1, target.type().parameterCount() - 1);
    return MethodHandles.foldArguments(
        target, MethodHandles.dropArguments(read, 0, previousValues));
  }

  private static MethodHandle findReaderMethod(String name) {
    return Handles.findMethod(MethodHandles.lookup(), JsonReader.class, name);
  }

  /** Returns a handle of (values in reverse {@code order}, reader). Absent fields are null. */
  private static MethodHandle createConstructor(RecordDecoder general, List<Integer> order) {
    MethodHandle constructor = general.getConstructor();
    List<Integer> reversed = order.reversed();
    var type =
        MethodType.methodType(
                Object.class,
                reversed.stream().<Class<?>>map(constructor.type()::parameterType).toList())
            .appendParameterTypes(JsonReader.class);
    for (int index = general.getFields().size() - 1; index >= 0; index--) {
      if (!order.contains(index)) {
        constructor =
            MethodHandles.collectArguments(
                constructor, index, MethodHandles.zero(constructor.type().parameterType(index)));
      }
    }
    return MethodHandles.permuteArguments(
        constructor.asType(constructor.type().changeReturnType(Object.class)),
        type,
        order.stream().sorted().mapToInt(reversed::indexOf).toArray());
  }

  /**
   * Returns a handle that calls {@code target} if {@code test} accepts its last argument, and
   * otherwise returns null.
   */
  private static MethodHandle guardHandle(MethodHandle test, MethodHandle target) {
    List<Class<?>> values =
        target.type().parameterList().subList(0, target.type().parameterCount() - 1);
    return MethodHandles.guardWithTest(
        MethodHandles.dropArguments(test, 0, values), target, MethodHandles.empty(target.type()));
  }

  private static MethodHandle findMethod(String name) {
    return Handles.findMethod(MethodHandles.lookup(), OrderCompiler.class, name);
  }

  /**
   * Advances to the value of the next known field, and returns true if that field has {@code
   * index}.
   */
  @SuppressWarnings("UnusedMethod") // Found by name.
  private static boolean seekField(
      RecordDecoder general, int index, Literal prefix, boolean first, JsonReader reader)
      throws MalformedRecordException {
    if (!first && !reader.continueContainer('}')) {
      return false;
    }
    reader.peekToken();
    return reader.consumeLiteral(prefix) || general.seekKnownField(reader) == index;
  }

  /** Returns true if the rest of the object has no known field. */
  @SuppressWarnings("UnusedMethod") // Found by name.
  private static boolean finishObject(RecordDecoder general, JsonReader reader)
      throws MalformedRecordException {
    return !reader.continueContainer('}') || general.seekKnownField(reader) < 0;
  }
}
