package io.weir.format.avro;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.Decoder;
import io.weir.api.io.MalformedRecordException;
import io.weir.codec.Handles;
import io.weir.codec.MethodGenerator;
import io.weir.codec.MethodGenerator.Operand;
import io.weir.codec.RecordType;
import io.weir.codec.json.JsonNaming;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.avro.Schema;
import org.jspecify.annotations.Nullable;

/**
 * Generates the code that reads one writer's record schema into one Java record: each field in the
 * writer's order, and then the constructor. Integers are not boxed.
 */
@SuppressWarnings("UnusedMethod") // Found by name.
final class ReaderCompiler {
  /** {@code reader} takes the input. {@code componentIndex} is -1 for a field that is skipped. */
  private record Step(MethodHandle reader, int componentIndex) {}

  private final RecordType record;
  private final List<Step> steps = new ArrayList<>();

  private ReaderCompiler(Schema schema, Class<?> type, JsonNaming naming) {
    record = RecordType.of(type);
    List<RecordComponent> components = record.components();
    List<String> names = components.stream().map(naming::convertComponent).toList();
    var indexesByPosition = new HashMap<Integer, Integer>();
    for (int index = 0; index < components.size(); index++) {
      Schema.Field field = findField(schema, names.get(index), names);
      if (field == null) {
        steps.add(new Step(createDefault(components.get(index), names.get(index)), index));
      } else if (indexesByPosition.put(field.pos(), index) instanceof Integer otherIndex) {
        throw new IllegalArgumentException(
            "field %s has the aliases of two components, %s and %s"
                .formatted(field.name(), names.get(otherIndex), names.get(index)));
      }
    }
    addFieldSteps(schema, indexesByPosition, naming);
  }

  /** Returns the decoder of a whole payload. */
  @SuppressWarnings("unchecked")
  static Decoder<Object> compileDecoder(Schema schema, Class<?> type, JsonNaming naming) {
    if (schema.getType() != Schema.Type.RECORD || !type.isRecord()) {
      ValueReader reader = AvroReaders.createReader(schema, JavaType.describeClass(type), naming);
      return (array, offset, length) -> {
        AvroInput input =
            schema.getType() == Schema.Type.BYTES
                ? AvroInput.ofRawBytes(array, offset, length)
                : new AvroInput(array, offset, length);
        return finishInput(input, requireNonNull(callReader(reader, input)));
      };
    }
    var compiler = new ReaderCompiler(schema, type, naming);
    return MethodGenerator.implementInterface(
        MethodHandles.lookup(),
        Decoder.class,
        "decodeValue",
        generator -> {
          Operand input =
              generator.declareVariable(
                  AvroInput.class,
                  generator.createCall(
                      ReaderCompiler.class,
                      "createInput",
                      generator.getParameter(0),
                      generator.getParameter(1),
                      generator.getParameter(2)));
          generator.emitReturn(
              generator.createCall(
                  ReaderCompiler.class,
                  "finishInput",
                  input,
                  compiler.emitFields(generator, input)));
        });
  }

  static ValueReader compileReader(Schema schema, Class<?> type, JsonNaming naming) {
    var compiler = new ReaderCompiler(schema, type, naming);
    return MethodGenerator.implementInterface(
        MethodHandles.lookup(),
        ValueReader.class,
        "readValue",
        generator ->
            generator.emitReturn(compiler.emitFields(generator, generator.getParameter(0))));
  }

  static AvroInput createInput(byte[] array, int offset, int length) {
    return new AvroInput(array, offset, length);
  }

  static Object finishInput(AvroInput input, Object value) throws MalformedRecordException {
    input.checkEnd();
    return value;
  }

  private static @Nullable Object callReader(ValueReader reader, AvroInput input)
      throws MalformedRecordException {
    try {
      return reader.readValue(input);
    } catch (IllegalArgumentException exception) {
      return rejectValue(exception);
    }
  }

  private static Object rejectValue(IllegalArgumentException exception)
      throws MalformedRecordException {
    throw new MalformedRecordException(String.valueOf(exception.getMessage()));
  }

  /**
   * A later schema that has renamed the field has its former name as an alias. A field whose name
   * is among {@code componentNames} belongs to that component alone.
   */
  private static Schema.@Nullable Field findField(
      Schema schema, String name, List<String> componentNames) {
    if (schema.getField(name) instanceof Schema.Field field) {
      return field;
    }
    List<Schema.Field> renamedFields =
        schema.getFields().stream()
            .filter(each -> each.aliases().contains(name) && !componentNames.contains(each.name()))
            .toList();
    if (renamedFields.size() > 1) {
      throw new IllegalArgumentException(
          "fields=%s all have alias=%s"
              .formatted(renamedFields.stream().map(Schema.Field::name).toList(), name));
    }
    return renamedFields.isEmpty() ? null : renamedFields.getFirst();
  }

  private MethodHandle createDefault(RecordComponent component, String name) {
    MethodHandle value = record.findDefaultValue(component);
    if (value == null && !RecordType.isNullable(component.getAnnotatedType())) {
      throw new IllegalArgumentException(
          "it lacks field %s, and the component has neither @Nullable nor @DefaultFor"
              .formatted(name));
    }
    return MethodHandles.dropArguments(
        value == null ? MethodHandles.zero(component.getType()) : value, 0, AvroInput.class);
  }

  private void addFieldSteps(
      Schema schema, Map<Integer, Integer> indexesByPosition, JsonNaming naming) {
    for (Schema.Field field : schema.getFields()) {
      Integer index = indexesByPosition.get(field.pos());
      steps.add(
          index == null
              ? new Step(bindMethod("skipValue", field.name(), field.schema(), 0), -1)
              : new Step(createFieldReader(field, record.components().get(index), naming), index));
    }
  }

  private static MethodHandle createFieldReader(
      Schema.Field field, RecordComponent component, JsonNaming naming) {
    JavaType type = JavaType.describeComponent(component, field.name());
    if (component.getType().isPrimitive() && AvroReaders.isPlainInteger(field.schema(), type)) {
      return bindMethod("readBounded", type.path(), type.minimum(), type.maximum());
    }
    if (component.getType() == String.class && field.schema().getType() == Schema.Type.STRING) {
      return bindMethod("readString", type.path(), type.minimum(), type.maximum());
    }
    return Handles.findMethod(MethodHandles.lookup(), ReaderCompiler.class, "callReader")
        .bindTo(AvroReaders.createReader(field.schema(), type, naming));
  }

  private static MethodHandle bindMethod(String name, Object... arguments) {
    return MethodHandles.insertArguments(
        Handles.findMethod(MethodHandles.lookup(), AvroInput.class, name), 1, arguments);
  }

  /** Emits the steps, and returns the call of the constructor. */
  private Operand emitFields(MethodGenerator generator, Operand input) {
    var arguments = new Operand[record.components().size()];
    for (Step step : steps) {
      if (step.componentIndex() < 0) {
        generator.createCall(step.reader(), List.of(input)).emitCode();
      } else {
        Class<?> type = record.components().get(step.componentIndex()).getType();
        MethodHandle reader =
            MethodHandles.explicitCastArguments(
                step.reader(), MethodType.methodType(type, AvroInput.class));
        arguments[step.componentIndex()] =
            generator.declareVariable(type, generator.createCall(reader, List.of(input)));
      }
    }
    MethodHandle constructor = record.findConstructor();
    return generator.createCall(
        MethodHandles.catchException(
            constructor.asType(constructor.type().changeReturnType(Object.class)),
            IllegalArgumentException.class,
            Handles.findMethod(MethodHandles.lookup(), ReaderCompiler.class, "rejectValue")),
        List.of(arguments));
  }
}
