package io.weir.codec;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.ToLongFunction;

/**
 * Estimates the heap of immutable values from above, for the buffers that hold them as objects. An
 * estimate reads only the lengths of strings and decimals, and calls no user code.
 */
public final class HeapSizes {
  /** A header and the fields of a box, a time or a UUID. */
  private static final long OBJECT_BYTES = 32;

  private static final MethodType ESTIMATOR = MethodType.methodType(long.class, Object.class);
  private static final MethodHandle SUM = findMethod(Long.class, "sum");
  private static final MethodHandle IS_NULL = findMethod(Objects.class, "isNull");
  private static final MethodHandle IS_INSTANCE = findMethod(Class.class, "isInstance");

  private static final ClassValue<ToLongFunction<Object>> ESTIMATORS =
      new ClassValue<>() {
        @Override
        @SuppressWarnings("unchecked")
        protected ToLongFunction<Object> computeValue(Class<?> type) {
          Shape shape = Shape.describeType(type);
          if (!shape.isImmutable()) {
            throw new IllegalArgumentException("type=" + type.getName() + " is not immutable");
          }
          MethodHandle estimator =
              sumSizes(List.of(createConstant(countFixedBytes(shape)), createEstimator(shape)));
          return (ToLongFunction<Object>)
              Handles.callConstructor(
                  Handles.copyClass(MethodHandles.lookup(), ConstantSizeHandle.class, estimator));
        }
      };

  private HeapSizes() {}

  /**
   * Returns the estimator of {@code type}, which must be {@linkplain Codecs#isImmutable immutable}.
   * Each type's has its own class, so a call site that sees only one inlines it.
   */
  public static ToLongFunction<Object> getEstimator(Class<?> type) {
    return ESTIMATORS.get(type);
  }

  /** Returns the bytes that do not depend on the value. */
  private static long countFixedBytes(Shape shape) {
    var childBytes = shape.children().stream().mapToLong(HeapSizes::countFixedBytes);
    return switch (shape.kind()) {
      case "record" -> OBJECT_BYTES / 2 + childBytes.map(bytes -> bytes + Long.BYTES).sum();
      case "union" -> childBytes.max().orElse(0);
      case "enum" -> 0;
      case "string" -> 3 * OBJECT_BYTES / 2;
      case "decimal" -> 3 * OBJECT_BYTES;
      default -> shape.getType().isPrimitive() ? 0 : OBJECT_BYTES;
    };
  }

  private static boolean hasVariableSize(Shape shape) {
    return shape.kind().equals("string")
        || shape.kind().equals("decimal")
        || shape.children().stream().anyMatch(HeapSizes::hasVariableSize);
  }

  /** Returns a handle for the other bytes, which accepts null. */
  private static MethodHandle createEstimator(Shape shape) {
    if (!hasVariableSize(shape)) {
      return createConstant(0);
    }
    MethodHandle estimator =
        switch (shape.kind()) {
          case "string" -> findMethod(HeapSizes.class, "estimateString").asType(ESTIMATOR);
          case "decimal" -> findMethod(HeapSizes.class, "estimateDecimal").asType(ESTIMATOR);
          case "union" -> createUnionEstimator(shape);
          default -> createRecordEstimator(shape);
        };
    return MethodHandles.guardWithTest(IS_NULL, createConstant(0), estimator);
  }

  private static MethodHandle createUnionEstimator(Shape shape) {
    MethodHandle estimator = createConstant(0);
    for (Shape subtype : shape.children()) {
      if (hasVariableSize(subtype)) {
        estimator =
            MethodHandles.guardWithTest(
                IS_INSTANCE.bindTo(subtype.getType()), createEstimator(subtype), estimator);
      }
    }
    return estimator;
  }

  private static MethodHandle createRecordEstimator(Shape shape) {
    RecordType record = RecordType.of(shape.getType());
    var estimators = new ArrayList<MethodHandle>();
    for (int index = 0; index < shape.children().size(); index++) {
      Shape component = shape.children().get(index);
      if (hasVariableSize(component)) {
        try {
          MethodHandle getter =
              record.findGetter(shape.getType().getDeclaredField(shape.names().get(index)));
          estimators.add(
              MethodHandles.filterArguments(
                  createEstimator(component), 0, getter.asType(MethodType.genericMethodType(1))));
        } catch (NoSuchFieldException exception) {
          throw new LinkageError("cannot read " + shape.getType().getName(), exception);
        }
      }
    }
    return sumSizes(estimators);
  }

  private static MethodHandle sumSizes(List<MethodHandle> estimators) {
    if (estimators.size() == 1) {
      return estimators.getFirst();
    }
    int middle = estimators.size() / 2;
    return MethodHandles.permuteArguments(
        MethodHandles.filterArguments(
            SUM,
            0,
            sumSizes(estimators.subList(0, middle)),
            sumSizes(estimators.subList(middle, estimators.size()))),
        ESTIMATOR,
        0,
        0);
  }

  private static MethodHandle createConstant(long byteCount) {
    return MethodHandles.dropArguments(
        MethodHandles.constant(long.class, byteCount), 0, Object.class);
  }

  private static MethodHandle findMethod(Class<?> owner, String name) {
    return Handles.findMethod(MethodHandles.lookup(), owner, name);
  }

  static long estimateString(String text) {
    return (long) Character.BYTES * text.length();
  }

  /** A decimal digit takes less than half a byte. */
  static long estimateDecimal(BigDecimal number) {
    return number.precision() / 2;
  }
}
