package io.weir.codec.json;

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

  /** Returns a decoder of compact documents with exactly the fields {@code order}. */
  static CompactDecoder compileOrder(RecordDecoder general, List<Integer> order) {
    if (order.isEmpty()
        || order.size() > MAX_FIELD_COUNT
        || !order.stream()
            .map(general.getFields()::get)
            .allMatch(field -> field.isPrimitiveInteger() || field.type() == String.class)) {
      return (_, _, _) -> null;
    }
    return MethodGenerator.implementInterface(
        MethodHandles.lookup(),
        CompactDecoder.class,
        "decodeDocument",
        method -> new CompactCompiler(method).emitBody(general, order));
  }

  private void emitBody(RecordDecoder general, List<Integer> order) {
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
      values.put(index, field.type() == String.class ? emitString(field) : emitInteger(field));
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
      Operand mask = method.createConstant(-1L >>> (Long.SIZE - Byte.SIZE * length));
      errors.assignValue(callStep("checkWord", errors, array, position, expected, mask));
      position.addConstant(length);
    }
  }

  /** The string is created after all checks, when few other values occupy registers. */
  private Operand emitString(FieldDecoder field) {
    Variable start = method.declareVariable(int.class, position);
    position.assignValue(method.createCall(Words.class, "skipPlainBytes", array, start, end));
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

  private Operand emitInteger(FieldDecoder field) {
    Operand bounds = method.createConstant(Bounds.class, field.bounds());
    Variable start = method.declareVariable(int.class, position);
    Variable digitsStart =
        field.bounds().minimum() < 0
            ? method.declareVariable(int.class, callStep("skipSign", array, start))
            : start;
    Variable word =
        method.declareVariable(
            long.class, method.createCall(Words.class, "loadWord", array, digitsStart));
    position.assignValue(callStep("skipDigits", array, digitsStart, word));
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
