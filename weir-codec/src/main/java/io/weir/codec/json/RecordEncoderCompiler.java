package io.weir.codec.json;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.api.io.Encoder;
import io.weir.codec.MethodGenerator;
import io.weir.codec.MethodGenerator.Operand;
import io.weir.codec.MethodGenerator.Variable;
import io.weir.codec.RecordType;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;

/**
 * Generates the JSON encoder of a record. Adjacent literals and integers form a segment, which
 * reserves its space once and keeps its position in a local variable.
 */
final class RecordEncoderCompiler {
  /** HotSpot only interprets a method of more than 8,000 bytes. */
  private static final int MAX_COMPONENTS_PER_METHOD = 24;

  private final MethodGenerator generator;
  private final Variable output;

  /** Each takes the array and the position. */
  private final List<BiConsumer<Variable, Variable>> segmentSteps = new ArrayList<>();

  private int segmentBytes;

  private RecordEncoderCompiler(MethodGenerator generator) {
    this.generator = generator;
    this.output = generator.getParameter(1);
  }

  static Encoder<Object> compileEncoder(RecordType record, JsonNaming naming) {
    naming.checkDistinctNames(record);
    return compileComponents(record, naming, 0);
  }

  @SuppressWarnings("unchecked")
  private static Encoder<Object> compileComponents(
      RecordType record, JsonNaming naming, int start) {
    int end = Math.min(record.components().size(), start + MAX_COMPONENTS_PER_METHOD);
    Encoder<Object> head =
        MethodGenerator.implementInterface(
            MethodHandles.lookup(),
            Encoder.class,
            "encodeValue",
            generator ->
                new RecordEncoderCompiler(generator).emitComponents(record, naming, start, end));
    if (end == record.components().size()) {
      return head;
    }
    Encoder<Object> tail = compileComponents(record, naming, end);
    return (value, output) -> {
      head.encodeValue(value, output);
      tail.encodeValue(value, output);
    };
  }

  static byte[] reserveBytes(ByteWriter output, int byteCount) {
    return output.reserveBytes(byteCount);
  }

  static int getPosition(ByteWriter output) {
    return output.getPosition();
  }

  static void setPosition(ByteWriter output, int position) {
    output.setPosition(position);
  }

  private void emitComponents(RecordType record, JsonNaming naming, int start, int end) {
    String separator = start == 0 ? "{" : ",";
    for (RecordComponent component : record.components().subList(start, end)) {
      addLiteral(separator + JsonWriters.quoteText(naming.convertComponent(component)) + ":");
      separator = ",";
      MethodHandle accessor = record.findAccessor(component);
      if (component.getType() == int.class || component.getType() == long.class) {
        addInteger(readComponent(accessor.asType(accessor.type().changeReturnType(long.class))));
      } else {
        emitSegment();
        MethodHandle writer = JsonWriters.createWriter(component.getGenericType(), naming);
        generator.createCall(writer, List.of(readComponent(accessor), output)).emitCode();
      }
    }
    if (end == record.components().size()) {
      addLiteral(end == 0 ? "{}" : "}");
    }
    emitSegment();
    output.code().return_();
  }

  private Operand readComponent(MethodHandle accessor) {
    return generator.createCall(accessor, List.of(generator.getParameter(0)));
  }

  private void addLiteral(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    segmentBytes += bytes.length;
    segmentSteps.add(
        (array, position) -> {
          for (int offset = 0; offset < bytes.length; offset += Long.BYTES) {
            long word = Words.loadWord(bytes, offset);
            generator
                .createCall(
                    Bytes.class, "putLong", array, position, () -> array.code().loadConstant(word))
                .emitCode();
            position.addConstant(Math.min(Long.BYTES, bytes.length - offset));
          }
        });
  }

  private void addInteger(Operand value) {
    segmentBytes += JsonWriters.MAX_INTEGER_BYTES;
    segmentSteps.add(
        (array, position) ->
            position.assignValue(
                generator.createCall(JsonWriters.class, "putInteger", array, position, value)));
  }

  private void emitSegment() {
    // The last word of a literal may extend beyond it.
    int byteCount = segmentBytes + Long.BYTES;
    Variable array =
        generator.declareVariable(
            byte[].class,
            generator.createCall(
                getClass(), "reserveBytes", output, () -> output.code().loadConstant(byteCount)));
    Variable position =
        generator.declareVariable(
            int.class, generator.createCall(getClass(), "getPosition", output));
    segmentSteps.forEach(step -> step.accept(array, position));
    generator.createCall(getClass(), "setPosition", output, position).emitCode();
    segmentSteps.clear();
    segmentBytes = 0;
  }
}
