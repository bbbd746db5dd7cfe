package io.weir.simulation;

import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.params.provider.AnnotationBasedArgumentsProvider;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.support.ParameterDeclarations;

/** The seeds from 0. {@code -Dweir.firstSeed} and {@code -Dweir.seedCount} choose other seeds. */
final class SeedRange extends AnnotationBasedArgumentsProvider<SeededTest> {
  static LongStream listSeeds(long defaultCount) {
    long firstSeed = Long.getLong("weir.firstSeed", 0);
    return LongStream.range(firstSeed, firstSeed + Long.getLong("weir.seedCount", defaultCount));
  }

  @Override
  protected Stream<Arguments> provideArguments(
      ParameterDeclarations parameters, ExtensionContext context, SeededTest annotation) {
    return listSeeds(annotation.seedCount()).mapToObj(Arguments::of);
  }
}
