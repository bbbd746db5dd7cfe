package io.weir.runtime.upgrade;

import static java.util.Objects.requireNonNull;

import com.sun.management.ThreadMXBean;
import io.weir.api.graph.Key;
import io.weir.codec.Codecs;
import io.weir.state.KeyHash;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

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

  private static final Logger LOGGER = LoggerFactory.getLogger(KeyFingerprint.class);
  private static final String NO_KEY = "-";
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(10);

  /** The stored form has a value at this index if a call has timed out. */
  private static final int TIMEOUT_INDEX = 3;

  /** A call that allocates this much more than those of the first sample ends the samples. */
  private static final long MAX_ADDED_BYTES = 64 << 10;

  private static final ThreadMXBean THREADS = (ThreadMXBean) ManagementFactory.getThreadMXBean();

  /**
   * Calls the function of {@code key}, and returns the stored form of its fingerprint.
   *
   * @param previousValues the result for the job's previous plan, or an empty list. The samples end
   *     before one that has timed out then, since each such call can keep a thread busy.
   */
  public static List<String> describeFunction(
      Class<?> recordType, Key<?, ?> key, List<String> previousValues) {
    var samples = new SampleRecords(recordType);
    boolean hasTimedOut = previousValues.size() > TIMEOUT_INDEX;
    int sampleCount =
        hasTimedOut ? parseValues(previousValues).keyHashes.size() : SampleRecords.SAMPLE_COUNT;
    var calls = new SampleCalls(CALL_TIMEOUT);
    var result = new AtomicReference<>(UNKNOWN);
    if (!calls.runTask(() -> computeFingerprint(samples, key, sampleCount, calls, result::set))) {
      LOGGER.warn(
          "a key function of type={} has not returned for a generated record within timeout={}: an update compares it on fewer records, and its thread may stay busy until this process ends",
          recordType.getName(),
          CALL_TIMEOUT);
      hasTimedOut = true;
    }
    KeyFingerprint fingerprint = requireNonNull(result.get());
    return Stream.concat(
            Stream.of(fingerprint.keyHashes, fingerprint.leaves, fingerprint.readLeaves)
                .map(words -> String.join(" ", words)),
            Stream.ofNullable(hasTimedOut ? "timeout" : null))
        .toList();
  }

  /** Passes the fingerprint to {@code consumer} after each sample. */
  private static void computeFingerprint(
      SampleRecords samples,
      Key<?, ?> key,
      int sampleCount,
      SampleCalls calls,
      Consumer<KeyFingerprint> consumer) {
    List<String> leaves = samples.getLeaves();
    var keyHashes = new ArrayList<String>();
    var readLeaves = new HashSet<String>();
    long maxBytes = Long.MAX_VALUE;
    for (int index = 0; index < sampleCount; index++) {
      String keyHash = hashKey(calls, samples, key, index, null);
      // Only the first call pays for loading classes.
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      if (!keyHash.equals(hashKey(calls, samples, key, index, null))) {
        consumer.accept(UNKNOWN);
        return;
      }
      long allocatedBytes = THREADS.getCurrentThreadAllocatedBytes() - startBytes;
      if (allocatedBytes > maxBytes) {
        return;
      }
      maxBytes = index == 0 ? allocatedBytes + MAX_ADDED_BYTES : maxBytes;
      keyHashes.add(keyHash);
      for (String leaf : leaves) {
        if (!readLeaves.contains(leaf)
            && !keyHash.equals(hashKey(calls, samples, key, index, leaf))) {
          readLeaves.add(leaf);
        }
      }
      consumer.accept(
          new KeyFingerprint(
              List.copyOf(keyHashes),
              leaves,
              leaves.stream().filter(readLeaves::contains).toList()));
    }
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
      SampleCalls calls,
      SampleRecords samples,
      Key<?, ?> key,
      int sampleIndex,
      @Nullable String changedLeaf) {
    calls.startCall();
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
