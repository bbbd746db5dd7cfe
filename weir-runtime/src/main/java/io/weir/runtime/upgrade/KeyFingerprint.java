package io.weir.runtime.upgrade;

import com.sun.management.ThreadMXBean;
import io.weir.api.graph.Key;
import io.weir.codec.Codecs;
import io.weir.state.KeyHash;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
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
  /** Calls the constructors of the job's types. */
  @FunctionalInterface
  public interface RecordFactory {
    @Nullable Object createRecord() throws ReflectiveOperationException;
  }

  /** Contradicts no other fingerprint. */
  private static final KeyFingerprint UNKNOWN = new KeyFingerprint(List.of(), List.of(), List.of());

  private static final String NO_KEY = "-";

  /** A call that allocates this much more than those of the first sample ends the samples. */
  private static final long MAX_ADDED_BYTES = 64 << 10;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /** Calls the function of {@code key}, and returns the stored form of its fingerprint. */
  public static List<String> describeFunction(Class<?> recordType, Key<?, ?> key) {
    KeyFingerprint fingerprint = computeFingerprint(new SampleRecords(recordType), key);
    return Stream.of(fingerprint.keyHashes, fingerprint.leaves, fingerprint.readLeaves)
        .map(words -> String.join(" ", words))
        .toList();
  }

  private static KeyFingerprint computeFingerprint(SampleRecords samples, Key<?, ?> key) {
    List<String> leaves = samples.getLeaves();
    var keyHashes = new ArrayList<String>();
    var readLeaves = new HashSet<String>();
    long maxBytes = Long.MAX_VALUE;
    for (int index = 0; index < SampleRecords.SAMPLE_COUNT; index++) {
      String keyHash = hashKey(samples, key, index, null);
      // Only the first call pays for loading classes.
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      if (!keyHash.equals(hashKey(samples, key, index, null))) {
        return UNKNOWN;
      }
      long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      if (allocatedBytes > maxBytes) {
        break;
      }
      maxBytes = index == 0 ? allocatedBytes + MAX_ADDED_BYTES : maxBytes;
      keyHashes.add(keyHash);
      for (String leaf : leaves) {
        if (!readLeaves.contains(leaf) && !keyHash.equals(hashKey(samples, key, index, leaf))) {
          readLeaves.add(leaf);
        }
      }
    }
    return new KeyFingerprint(
        keyHashes, leaves, leaves.stream().filter(readLeaves::contains).toList());
  }

  /** Takes a result of {@link #describeFunction}, or an empty list. */
  static KeyFingerprint parseValues(List<String> values) {
    return values.isEmpty()
        ? UNKNOWN
        : new KeyFingerprint(
            splitText(values.get(0)), splitText(values.get(1)), splitText(values.get(2)));
  }

  /**
   * Returns true if a sample has different keys. Samples are equal only in the leaves that both
   * types have, so a function that reads another leaf contradicts nothing.
   */
  boolean contradicts(KeyFingerprint other) {
    return readsCommonLeaves(other)
        && IntStream.range(0, Math.min(keyHashes.size(), other.keyHashes.size()))
            .filter(index -> !keyHashes.get(index).equals(NO_KEY))
            .filter(index -> !other.keyHashes.get(index).equals(NO_KEY))
            .anyMatch(index -> !keyHashes.get(index).equals(other.keyHashes.get(index)));
  }

  /** Returns true if the records of {@code next} have all that this function can read. */
  boolean acceptsRecordsOf(KeyFingerprint next) {
    return !keyHashes.isEmpty()
        && !next.keyHashes.isEmpty()
        && next.leaves.containsAll(leaves)
        && readsCommonLeaves(next);
  }

  private boolean readsCommonLeaves(KeyFingerprint other) {
    return other.leaves.containsAll(readLeaves) && leaves.containsAll(other.readLeaves);
  }

  List<String> listReadPaths() {
    return readLeaves.stream().map(SampleRecords::getPath).toList();
  }

  private static String hashKey(
      SampleRecords samples, Key<?, ?> key, int sampleIndex, @Nullable String changedLeaf) {
    return Objects.requireNonNullElse(
        hashKey(key, () -> samples.createSample(sampleIndex, changedLeaf)), NO_KEY);
  }

  /** Returns null if {@code recordFactory} or the function of {@code key} throws. */
  @SuppressWarnings("unchecked")
  public static @Nullable String hashKey(Key<?, ?> key, RecordFactory recordFactory) {
    var function = (Function<Object, Object>) key.function();
    var codec = Codecs.forType((Class<Object>) key.type());
    try {
      byte[] bytes = codec.toBytes(function.apply(recordFactory.createRecord()));
      return Integer.toHexString((int) KeyHash.computeHash(bytes, 0, bytes.length));
    } catch (OutOfMemoryError error) {
      throw error;
    } catch (Throwable _) {
      // The job's code may refuse values that its real input never has.
      return null;
    }
  }

  private static List<String> splitText(String text) {
    return text.isEmpty() ? List.of() : List.of(text.split(" "));
  }
}
