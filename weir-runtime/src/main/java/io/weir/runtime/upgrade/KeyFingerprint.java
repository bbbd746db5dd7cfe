package io.weir.runtime.upgrade;

import io.weir.api.graph.Key;
import io.weir.codec.Codecs;
import io.weir.state.KeyHash;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a key function returns for the {@link SampleRecords} of its input type. Different keys for
 * one sample prove that two functions differ. See journal/bugs/update-changes-key-function.md.
 *
 * @param keyHashes by sample, or {@code -} where the function or a constructor has thrown
 * @param leaves the {@link SampleRecords#getLeaves} of the type
 * @param readLeaves those on which a key depends
 */
public record KeyFingerprint(List<String> keyHashes, List<String> leaves, List<String> readLeaves) {
  /** Contradicts no other fingerprint. */
  private static final KeyFingerprint UNKNOWN = new KeyFingerprint(List.of(), List.of(), List.of());

  private static final int SAMPLE_COUNT = 16;
  private static final String NO_KEY = "-";
  private static final int VALUE_COUNT = 3;

  /**
   * Calls the function of {@code key}, and returns the stored form of two fingerprints. That of
   * small numbers also compares an {@code int} with a {@code long}.
   */
  public static List<String> describeFunction(Class<?> recordType, Key<?, ?> key) {
    return Stream.of(false, true)
        .map(hasLargeLongs -> computeFingerprint(new SampleRecords(recordType, hasLargeLongs), key))
        .flatMap(each -> Stream.of(each.keyHashes, each.leaves, each.readLeaves))
        .map(words -> String.join(" ", words))
        .toList();
  }

  private static KeyFingerprint computeFingerprint(SampleRecords samples, Key<?, ?> key) {
    List<String> keyHashes = hashKeys(samples, key, null);
    if (!keyHashes.equals(hashKeys(samples, key, null))) {
      return UNKNOWN;
    }
    List<String> leaves = samples.getLeaves();
    return new KeyFingerprint(
        keyHashes,
        leaves,
        leaves.stream().filter(leaf -> !keyHashes.equals(hashKeys(samples, key, leaf))).toList());
  }

  /** Takes a result of {@link #describeFunction}, or an empty list. */
  static List<KeyFingerprint> parseValues(List<String> values) {
    return values.stream()
        .map(KeyFingerprint::splitText)
        .gather(Gatherers.windowFixed(VALUE_COUNT))
        .map(lists -> new KeyFingerprint(lists.get(0), lists.get(1), lists.get(2)))
        .toList();
  }

  /**
   * Returns true if a sample has different keys. Samples are equal only in the leaves that both
   * types have, so a function that reads another leaf contradicts nothing.
   */
  boolean contradicts(KeyFingerprint other) {
    return other.leaves.containsAll(readLeaves)
        && leaves.containsAll(other.readLeaves)
        && IntStream.range(0, Math.min(keyHashes.size(), other.keyHashes.size()))
            .filter(index -> !keyHashes.get(index).equals(NO_KEY))
            .filter(index -> !other.keyHashes.get(index).equals(NO_KEY))
            .anyMatch(index -> !keyHashes.get(index).equals(other.keyHashes.get(index)));
  }

  List<String> listReadPaths() {
    return readLeaves.stream().map(SampleRecords::getPath).toList();
  }

  @SuppressWarnings("unchecked")
  private static List<String> hashKeys(
      SampleRecords samples, Key<?, ?> key, @Nullable String changedLeaf) {
    var function = (Function<Object, Object>) key.function();
    var codec = Codecs.forType((Class<Object>) key.type());
    var hashes = new ArrayList<String>();
    for (int index = 0; index < SAMPLE_COUNT; index++) {
      try {
        byte[] bytes = codec.toBytes(function.apply(samples.createSample(index, changedLeaf)));
        hashes.add(Integer.toHexString((int) KeyHash.computeHash(bytes, 0, bytes.length)));
      } catch (ReflectiveOperationException | RuntimeException | AssertionError _) {
        // The job's code may refuse values that its real input never has.
        hashes.add(NO_KEY);
      }
    }
    return hashes;
  }

  private static List<String> splitText(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(" "));
  }
}
