package io.weir.codec;

import io.weir.api.io.Bytes;
import io.weir.codec.MethodGenerator.Operand;
import io.weir.codec.MethodGenerator.Variable;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** Generates the {@link InPlaceMerger} and the {@link EncodedValueMerger} of a type. */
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

  /** A component, or the number in a box. {@code form} is null for a string. */
  private record Field(Class<?> type, MethodHandle accessor, @Nullable NumberForm form) {
    Field(MethodHandle accessor) {
      this(accessor.type().returnType(), accessor, NUMBER_FORMS.get(accessor.type().returnType()));
    }
  }

  /** Reads the fields of one binary form in order. */
  private final class FieldReader {
    final Variable array;
    final boolean isView;
    final Variable position;
    final List<Variable> starts = new ArrayList<>();
    final List<Variable> values = new ArrayList<>();

    /** The array or {@link ValueView}, and its start, are the parameters from that index on. */
    FieldReader(int parameterIndex, boolean isView) {
      this.isView = isView;
      array = method.getParameter(parameterIndex);
      position = method.getParameter(parameterIndex + 1);
    }

    void readNumber(Class<?> type, NumberForm form) {
      starts.add(method.declareVariable(int.class, position));
      values.add(
          method.declareVariable(
              type,
              method.createCall(getOwner(form), "get" + form.methodSuffix(), array, position)));
      position.addConstant(form.byteCount());
    }

    Class<?> getOwner(NumberForm form) {
      return isView ? ValueView.class : form.owner();
    }

    /** Moves past a string that is known to be {@code value}. */
    void skipString(Variable value) {
      starts.add(position);
      values.add(value);
      position.assignValue(method.createCall(StringForm.class, "skipShortString", position, value));
    }
  }

  private final MethodGenerator method;
  private final MethodHandle constructor;
  private final List<Field> fields;

  private MergerCompiler(Class<?> type, MethodGenerator method) {
    this.method = method;
    if (type.isRecord()) {
      RecordType record = RecordType.of(type);
      constructor = record.findConstructor();
      fields = record.components().stream().map(record::findAccessor).map(Field::new).toList();
    } else {
      MethodHandle identity = MethodHandles.identity(unboxType(type));
      constructor = identity.asType(identity.type().changeReturnType(type));
      fields = List.of(new Field(identity.asType(identity.type().changeParameterType(0, type))));
    }
  }

  static boolean supportsType(Class<?> type) {
    return type.isRecord()
        ? type.getRecordComponents().length <= MAX_COMPONENT_COUNT
            && Arrays.stream(type.getRecordComponents())
                .map(RecordComponent::getType)
                .allMatch(part -> part == String.class || NUMBER_FORMS.containsKey(part))
        : !type.isPrimitive() && NUMBER_FORMS.containsKey(unboxType(type));
  }

  static InPlaceMerger compileMerger(Class<?> type) {
    return MethodGenerator.implementInterface(
        MethodHandles.lookup(),
        InPlaceMerger.class,
        "mergeValue",
        method -> new MergerCompiler(type, method).emitMergeValue());
  }

  static EncodedValueMerger compileEncodedMerger(Class<?> type) {
    return MethodGenerator.implementInterface(
        MethodHandles.lookup(),
        EncodedValueMerger.class,
        "mergeEncoded",
        method -> new MergerCompiler(type, method).emitMergeEncoded());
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

  private static Class<?> unboxType(Class<?> type) {
    return MethodType.methodType(type).unwrap().returnType();
  }

  private void emitMergeValue() {
    var stored = new FieldReader(0, false);
    Variable addition = method.getParameter(2);
    for (Field field : fields) {
      NumberForm form = field.form();
      if (form == null) {
        Variable text = loadField(field, addition);
        method.emitGuard(
            method.createCall(
                StringForm.class, "matchesShortString", stored.array, stored.position, text));
        stored.skipString(text);
      } else {
        stored.readNumber(field.type(), form);
      }
    }
    emitMerge(stored, addition, method.getParameter(3));
  }

  private void emitMergeEncoded() {
    var stored = new FieldReader(0, true);
    var addition = new FieldReader(2, false);
    for (Field field : fields) {
      NumberForm form = field.form();
      if (form == null) {
        Variable text =
            method.declareVariable(
                String.class,
                method.createCall(
                    StringForm.class,
                    "readCommonString",
                    stored.array,
                    stored.position,
                    addition.array,
                    addition.position));
        method.emitGuard(method.createCall(Objects.class, "nonNull", text));
        stored.skipString(text);
        addition.skipString(text);
      } else {
        stored.readNumber(field.type(), form);
        addition.readNumber(field.type(), form);
      }
    }
    emitMerge(stored, method.createCall(constructor, addition.values), method.getParameter(4));
  }

  /** Writes nothing until all strings of the result have been checked. */
  private void emitMerge(FieldReader stored, Operand addition, Variable function) {
    Operand storedValue = method.createCall(constructor, stored.values);
    Variable merged =
        method.declareVariable(
            Object.class,
            method.createCall(BiFunction.class, "apply", function, storedValue, addition));
    var writes = new ArrayList<Operand>();
    for (int index = 0; index < fields.size(); index++) {
      Variable value = loadField(fields.get(index), merged);
      NumberForm form = fields.get(index).form();
      if (form == null) {
        method.emitGuard(
            method.createCall(
                MergerCompiler.class, "isSameString", stored.values.get(index), value));
      } else {
        writes.add(
            method.createCall(
                stored.getOwner(form),
                "put" + form.methodSuffix(),
                stored.array,
                stored.starts.get(index),
                value));
      }
    }
    writes.forEach(Operand::emitCode);
    method.emitReturnOfTrue();
  }

  private Variable loadField(Field field, Variable instance) {
    return method.declareVariable(
        field.type(), method.createCall(field.accessor(), List.of(instance)));
  }
}
