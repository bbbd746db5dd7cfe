package io.weir.runtime.upgrade;

import io.weir.api.connector.Source;
import io.weir.protocol.job.Deployment;

/** Detects from the positions of format version 1 that a bounded source has become unbounded. */
public final class UnknownBoundedness {
  private UnknownBoundedness() {}

  /** Checks a {@code source} that has restored a finished partition. */
  public static void checkFinishedSource(Deployment deployment, Source<?> source) {
    if (InferredDescriptions.needsInference(deployment)
        && !source.isBounded()
        && declaresBoundedness(source)) {
      throw new IllegalStateException(
          "the source was bounded under release 0.1.0, and would skip the further records of each partition that has finished: keep it bounded, or give it a new id and pass --allow-dropped-state");
    }
  }

  /** A bounded source that was written for release 0.1.0 inherits the default. */
  private static boolean declaresBoundedness(Source<?> source) {
    try {
      return source.getClass().getMethod("isBounded").getDeclaringClass() != Source.class;
    } catch (NoSuchMethodException exception) {
      throw new LinkageError("Source lacks isBounded", exception);
    }
  }
}
