package io.weir.codec;

import io.weir.api.io.ByteReader;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Reads a record whose constructor has too many parameters for a method handle. */
record WideRecordReader(RecordType type, List<Step> steps) {
  /** The JVM allows 255, of which a handle needs some for itself. */
  private static final int MAX_HANDLE_SLOTS = 252;

  /** Reads or creates one component. {@code argumentIndex} is -1 if the record lacks it. */
  record Step(MethodHandle reader, int argumentIndex) {}

  static boolean isWide(Class<?> type) {
    return RecordType.of(type).components().stream()
            .map(RecordComponent::getType)
            .mapToInt(component -> component == long.class || component == double.class ? 2 : 1)
            .sum()
        > MAX_HANDLE_SLOTS;
  }

  /** {@code readers} has one handle for each component of {@code stored}. */
  static MethodHandle createReader(
      Shape stored,
      Shape target,
      List<MethodHandle> readers,
      IntFunction<MethodHandle> defaultSuppliers) {
    var steps = new ArrayList<Step>();
    for (int index = 0; index < readers.size(); index++) {
      steps.add(new Step(readers.get(index), target.names().indexOf(stored.names().get(index))));
    }
    for (int index = 0; index < target.names().size(); index++) {
      if (!stored.names().contains(target.names().get(index))) {
        steps.add(
            new Step(
                MethodHandles.dropArguments(defaultSuppliers.apply(index), 0, ByteReader.class),
                index));
      }
    }
    return Handles.findMethod(MethodHandles.lookup(), WideRecordReader.class, "readRecord")
        .bindTo(new WideRecordReader(RecordType.of(target.getType()), steps))
        .asType(MethodType.methodType(target.getType(), ByteReader.class));
  }

  Object readRecord(ByteReader input) throws Throwable {
    @Nullable Object[] arguments = new Object[type.components().size()];
    for (Step step : steps) {
      Object value = step.reader().invoke(input);
      if (step.argumentIndex() >= 0) {
        arguments[step.argumentIndex()] = value;
      }
    }
    return type.createInstance(arguments);
  }
}
