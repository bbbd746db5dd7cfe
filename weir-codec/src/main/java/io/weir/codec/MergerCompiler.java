package io.weir.codec;

import io.weir.api.io.Bytes;
import io.weir.codec.MethodGenerator.Operand;
import io.weir.codec.MethodGenerator.Variable;
import java.lang.invoke.MethodHandles;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Generates the {@link InPlaceMerger} of a flat record. */
final class MergerCompiler {
  /** Keeps the method below the size that the JIT compiler accepts. */
  private static final int MAX_COMPONENT_COUNT = 100;

  /** How a number is stored: its size, and the class with its get and put methods. */
  private record NumberForm(int byteCount, Class<?> owner, String methodSuffix) {}

  private static final Map<Class<?>, NumberForm> NUMBER_FORMS =
      Map.of(
          boolean.class, new NumberForm(1, MergerCompiler.class, "Boolean"),
          int.class, new NumberForm(Integer.BYTES, Bytes.class, "Int"),
          long.class, new NumberForm(Long.BYTES, Bytes.class, "Long"),
          double.class, new NumberForm(Double.BYTES, MergerCompiler.class, "Double"));

  /** A component of the stored value. {@code form} is null for a string. */
  private record Field(
      RecordComponent component, @Nullable NumberForm form, Variable start, Variable value) {}

  private final RecordType record;
  private final MethodGenerator method;
  private final Variable array;
  private final Variable position;
  private final Variable addition;

  private MergerCompiler(RecordType record, MethodGenerator method) {
    this.record = record;
    this.method = method;
    array = method.getParameter(0);
    position = method.getParameter(1);
    addition = method.getParameter(2);
  }

  static boolean supportsType(Class<?> type) {
    return type.isRecord()
        && type.getRecordComponents().length <= MAX_COMPONENT_COUNT
        && Arrays.stream(type.getRecordComponents())
            .map(RecordComponent::getType)
            .allMatch(part -> part == String.class || NUMBER_FORMS.containsKey(part));
  }

  static InPlaceMerger compileMerger(RecordType record) {
    return MethodGenerator.implementInterface(
        MethodHandles.lookup(),
        InPlaceMerger.class,
        "mergeValue",
        method -> new MergerCompiler(record, method).emitBody());
  }

  static boolean getBoolean(byte[] array, int offset) {
    return array[offset] != 0;
  }

  static void putBoolean(byte[] array, int offset, boolean value) {
    array[offset] = (byte) (value ? 1 : 0);
  }

  static double getDouble(byte[] array, int offset) {
    return Double.longBitsToDouble(Bytes.getLong(array, offset));
  }

  static void putDouble(byte[] array, int offset, double value) {
    Bytes.putLong(array, offset, Double.doubleToLongBits(value));
  }

  @SuppressWarnings("ReferenceEquality")
  static boolean isSameString(String stored, @Nullable String merged) {
    return stored == merged;
  }

  private void emitBody() {
    var fields = new ArrayList<Field>();
    record.components().forEach(component -> fields.add(emitRead(component)));
    Operand stored =
        method.createCall(record.findConstructor(), fields.stream().map(Field::value).toList());
    Variable merged =
        method.declareVariable(
            Object.class,
            method.createCall(BiFunction.class, "apply", method.getParameter(3), stored, addition));
    var writes = new ArrayList<Operand>();
    for (Field field : fields) {
      Variable value = loadComponent(field.component(), merged);
      NumberForm form = field.form();
      if (form == null) {
        method.emitGuard(
            method.createCall(MergerCompiler.class, "isSameString", field.value(), value));
      } else {
        writes.add(
            method.createCall(
                form.owner(), "put" + form.methodSuffix(), array, field.start(), value));
      }
    }
    writes.forEach(Operand::emitCode);
    method.emitReturnOfTrue();
  }

  private Field emitRead(RecordComponent component) {
    Variable start = method.declareVariable(int.class, position);
    NumberForm form = NUMBER_FORMS.get(component.getType());
    Variable value;
    if (form == null) {
      value = loadComponent(component, addition);
      method.emitGuard(
          method.createCall(StringForm.class, "matchesShortString", array, start, value));
      position.assignValue(method.createCall(StringForm.class, "skipShortString", start, value));
    } else {
      value =
          method.declareVariable(
              component.getType(),
              method.createCall(form.owner(), "get" + form.methodSuffix(), array, start));
      position.addConstant(form.byteCount());
    }
    return new Field(component, form, start, value);
  }

  private Variable loadComponent(RecordComponent component, Variable instance) {
    return method.declareVariable(
        component.getType(), method.createCall(record.findAccessor(component), List.of(instance)));
  }
}
