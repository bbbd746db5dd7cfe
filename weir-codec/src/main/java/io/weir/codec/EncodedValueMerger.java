package io.weir.codec;

import java.util.function.BinaryOperator;

/** Like {@link InPlaceMerger}, for an addition that is in its binary form too. */
public interface EncodedValueMerger {
  /** Generates a class for {@code type}, so the caller should keep the result. */
  static EncodedValueMerger compileMerger(Class<?> type) {
    return MergerCompiler.supportsType(type)
        ? MergerCompiler.compileEncodedMerger(type)
        : (_, _, _, _, _) -> false;
  }

  /** See {@link InPlaceMerger#mergeValue}. */
  boolean mergeEncoded(
      ValueView stored,
      int start,
      byte[] addition,
      int additionStart,
      BinaryOperator<Object> merge);
}
