package io.weir.api;

import java.util.Collection;
import java.util.Comparator;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.IntStream;

/** Suggests the name that a mistyped one stands for. */
public final class ParameterNames {
  /** Only this many characters are compared, which bounds the time. */
  private static final int MAX_LENGTH = 128;

  private ParameterNames() {}

  /** Returns the first candidate with the least edit distance from {@code name}, ignoring case. */
  public static Optional<String> findNearest(String name, Collection<String> candidates) {
    return candidates.stream()
        .min(
            Comparator.comparingInt(
                candidate -> computeDistance(normalizeName(name), normalizeName(candidate))));
  }

  private static String normalizeName(String name) {
    return name.substring(0, Math.min(name.length(), MAX_LENGTH)).toLowerCase(Locale.ROOT);
  }

  /** Returns the Levenshtein distance. It is written here since the API has no dependencies. */
  private static int computeDistance(String left, String right) {
    int[] distances = IntStream.rangeClosed(0, right.length()).toArray();
    for (int row = 0; row < left.length(); row++) {
      int diagonal = distances[0]++;
      for (int column = 0; column < right.length(); column++) {
        int substitution = diagonal + (left.charAt(row) == right.charAt(column) ? 0 : 1);
        diagonal = distances[column + 1];
        distances[column + 1] = Math.min(substitution, 1 + Math.min(diagonal, distances[column]));
      }
    }
    return distances[right.length()];
  }
}
