package io.weir.codec.json;

import io.weir.api.io.Bytes;
import io.weir.codec.MethodGenerator;
import io.weir.codec.MethodGenerator.Operand;
import io.weir.codec.MethodGenerator.Variable;
import java.lang.invoke.MethodHandles;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;

/** Generates a {@link CompactDecoder} as a sequence of calls of {@link CompactSteps}. */
final class CompactCompiler {
  static final int ANY_WIDTH = -1;

  /** Also exceeds the sign and the digits that an integer of any width can pass. */
  static final int MAX_WIDTH = 40;

  /** Keeps the method below the size that the JIT compiler accepts. */
  private static final int MAX_FIELD_COUNT = 40;

  private final MethodGenerator method;
  private final Variable array;
  private final Variable position;
  private final Variable end;
  private final Variable errors;

  private CompactCompiler(MethodGenerator method) {
    this.method = method;
    array = method.getParameter(0);
    position = method.getParameter(1);
    end = method.getParameter(2);
    errors = method.declareVariable(long.class, method.createConstant(0));
  }

  static boolean canCompile(RecordDecoder general, List<Integer> order) {
    return !order.isEmpty()
        && order.size() <= MAX_FIELD_COUNT
        && order.stream()
            .map(general.getFields()::get)
            .allMatch(field -> field.isPrimitiveInteger() || field.type() == String.class);
  }

  /** Returns the bytes after a document's end that a decoder of {@code order} may load. */
  static int computePadding(RecordDecoder general, List<Integer> order) {
    return order.stream()
            .mapToInt(index -> countFramingBytes(general.getFields().get(index)) + MAX_WIDTH)
            .sum()
        + 2 * Long.BYTES;
  }

  /** Counts the bytes of a field from its separator on, without its characters, sign or digits. */
  static int countFramingBytes(FieldDecoder field) {
    return JsonWriters.quoteText(field.name()).getBytes(StandardCharsets.UTF_8).length
        + (field.type() == String.class ? ",:\"\"" : ",:").length();
  }

  /**
   * Returns a decoder of compact documents with exactly the fields {@code order}. {@code widths}
   * has the number of characters or digits of each, or {@link #ANY_WIDTH}.
   */
  static CompactDecoder compileOrder(
      RecordDecoder general, List<Integer> order, List<Integer> widths) {
    return MethodGenerator.implementInterface(
        MethodHandles.lookup(),
        CompactDecoder.class,
        "decodeDocument",
        method -> new CompactCompiler(method).emitBody(general, order, widths));
  }

  private void emitBody(RecordDecoder general, List<Integer> order, List<Integer> widths) {
    var values = new HashMap<Integer, Operand>();
    String closingQuote = "";
    for (int index : order) {
      FieldDecoder field = general.getFields().get(index);
      String quote = field.type() == String.class ? "\"" : "";
      emitLiteral(
          closingQuote
              + (values.isEmpty() ? "{" : ",")
              + JsonWriters.quoteText(field.name())
              + ":"
              + quote);
      if (values.isEmpty()) {
        // Most documents of another form differ here.
        method.emitGuard(callStep("isValid", errors));
      }
      int width = widths.get(values.size());
      values.put(
          index,
          field.type() == String.class ? emitString(field, width) : emitInteger(field, width));
      closingQuote = quote;
    }
    emitLiteral(closingQuote + "}");
    errors.assignValue(callStep("checkEnd", errors, position, end));
    method.emitGuard(callStep("isValid", errors));
    var arguments = new ArrayList<Operand>();
    for (FieldDecoder field : general.getFields()) {
      arguments.add(
          values.computeIfAbsent(
              arguments.size(),
              _ -> method.createCall(MethodHandles.zero(field.type()), List.of())));
    }
    method.emitReturn(method.createCall(general.getConstructor(), arguments));
  }

  private void emitLiteral(String text) {
    byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
    for (int start = 0; start < bytes.length; start += Long.BYTES) {
      int length = Math.min(Long.BYTES, bytes.length - start);
      Operand expected = method.createConstant(Words.loadWord(bytes, start));
      errors.assignValue(
          callStep("checkWord", errors, array, position, expected, createMask(length)));
      position.addConstant(length);
    }
  }

  /** Passes {@code width} bytes, each word of which {@code stepName} checks. */
  private void emitFixedRun(String stepName, int width) {
    for (int start = 0; start < width; start += Long.BYTES) {
      int length = Math.min(Long.BYTES, width - start);
      errors.assignValue(callStep(stepName, errors, array, position, createMask(length)));
      position.addConstant(length);
    }
  }

  private Operand createMask(int byteCount) {
    return method.createConstant(-1L >>> (Long.SIZE - Byte.SIZE * byteCount));
  }

  /** The string is created after all checks, when few other values occupy registers. */
  private Operand emitString(FieldDecoder field, int width) {
    Variable start = method.declareVariable(int.class, position);
    if (width == ANY_WIDTH) {
      position.assignValue(method.createCall(Words.class, "skipPlainBytes", array, start, end));
    } else {
      emitFixedRun("checkPlainBytes", width);
    }
    Variable stringEnd = method.declareVariable(int.class, position);
    errors.assignValue(
        callStep(
            "checkLength",
            errors,
            method.createConstant(Bounds.class, field.bounds()),
            start,
            stringEnd));
    return callStep("createString", array, start, stringEnd);
  }

  private Operand emitInteger(FieldDecoder field, int width) {
    Operand bounds = method.createConstant(Bounds.class, field.bounds());
    Variable start = method.declareVariable(int.class, position);
    Variable digitsStart =
        field.bounds().minimum() < 0
            ? method.declareVariable(int.class, callStep("skipSign", array, start))
            : start;
    Variable word =
        method.declareVariable(
            long.class, method.createCall(Bytes.class, "getLong", array, digitsStart));
    if (width == ANY_WIDTH) {
      position.assignValue(callStep("skipDigits", array, digitsStart, word));
    } else {
      position.assignValue(digitsStart);
      emitFixedRun("checkDigits", width);
    }
    Variable value =
        method.declareVariable(
            long.class,
            callStep(
                "applySign",
                callStep("parseMagnitude", array, digitsStart, position, word),
                start,
                digitsStart));
    errors.assignValue(
        callStep("checkInteger", errors, bounds, value, digitsStart, position, word));
    return field.type() == int.class ? method.narrowToInt(value) : value;
  }

  private Operand callStep(String name, Operand... arguments) {
    return method.createCall(CompactSteps.class, name, arguments);
  }
}
