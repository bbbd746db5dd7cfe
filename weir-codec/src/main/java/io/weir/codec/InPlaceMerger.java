package io.weir.codec;

import java.util.function.BinaryOperator;

/** Merges a value into the binary form of another one, where that is stored. */
public interface InPlaceMerger {
  /** Generates a class for {@code type}, so the caller should keep the result. */
  static InPlaceMerger compileMerger(Class<?> type) {
    return MergerCompiler.supportsType(type)
        ? MergerCompiler.compileMerger(type)
        : (_, _, _, _) -> false;
  }

  /**
   * Replaces the value at {@code start} with {@code merge} of it and {@code addition}. Returns
   * false and changes nothing, unless all three are numbers, or flat records with the same short
   * strings.
   */
  boolean mergeValue(byte[] array, int start, Object addition, BinaryOperator<Object> merge);
}
