package io.weir.runtime.combine;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Aggregation;
import io.weir.api.io.ByteReader;
import io.weir.api.io.Codec;
import io.weir.codec.Codecs;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.operator.KeyBatch;
import io.weir.runtime.record.VersionedCodec;
import java.lang.reflect.Proxy;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@SuppressWarnings("unchecked")
final class AccumulatorTableTest {
  private record Total(String label, long count) {}

  private final Class<Object> type = (Class<Object>) (Class<?>) Total.class;
  private final Codec<Object> keyCodec = Codecs.forType((Class<Object>) (Class<?>) String.class);
  private final Codec<Object> codec = new VersionedCodec<>(type, List.of(Codecs.getSchema(type)));

  /** The keys differ in one character, and lie on both sides of each length limit of a packing. */
  @ParameterizedTest
  @ValueSource(ints = {1, 5, 9, 17, 70})
  void mergesLikeAMap(int maxKeyLength) {
    var random = new Random(maxKeyLength);
    var aggregation = Aggregation.reduce(type, AccumulatorTableTest::mergeTotals);
    var table = new AccumulatorTable(codec, EncodedMerger.createMerger(aggregation));
    var keys = new KeyBatch(keyCodec, KeyBatch.MAX_SIZE, createStoppedClock());
    var expected = new HashMap<List<Object>, Object>();
    for (int batch = 1; batch <= 600; batch++) {
      var texts = new String[KeyBatch.MAX_SIZE];
      do {
        texts[keys.getCount()] = createKey(random, maxKeyLength);
      } while (!keys.addKey(texts[keys.getCount()], 0));
      long pane = random.nextInt(2);
      int[] hashes =
          Arrays.stream(keys.packKeys())
              .map(hash -> AccumulatorTable.computeHash(pane, hash))
              .toArray();
      var starts = new int[keys.getCount()];
      table.findCandidates(hashes, starts.length, starts);
      for (int index = 0; index < starts.length; index++) {
        var total =
            new Total(
                random.nextInt(4) == 0 ? "y".repeat(random.nextInt(3)) : "x", random.nextInt());
        if (!table.mergeAccumulator(hashes[index], starts[index], pane, keys, index, total)) {
          table.insertEntry(hashes[index], pane, keys.getKey(index), total);
        }
        expected.merge(List.of(pane, texts[index]), total, AccumulatorTableTest::mergeTotals);
      }
      keys.finishBatch();
      if (batch % 200 == 0) {
        assertThat(drainTable(table)).isEqualTo(expected);
        expected.clear();
      }
    }
  }

  private Map<List<Object>, Object> drainTable(AccumulatorTable table) {
    var entries = new HashMap<List<Object>, Object>();
    table.drainEntries(
        (pane, key, value) -> {
          Object text =
              keyCodec.readValue(new ByteReader().wrapRange(key.array, key.offset, key.length));
          assertThat(entries.put(List.of(pane, text), codec.readValue(value))).isNull();
        });
    return entries;
  }

  private static String createKey(Random random, int maxLength) {
    var key = new StringBuilder("\0".repeat(random.nextInt(maxLength + 1)));
    if (!key.isEmpty()) {
      key.setCharAt(random.nextInt(key.length()), "\0a\u00ff\u20ac".charAt(random.nextInt(4)));
    }
    return key.toString();
  }

  private static Object mergeTotals(Object left, Object right) {
    return new Total(((Total) right).label(), ((Total) left).count() + ((Total) right).count());
  }

  private static Scheduler createStoppedClock() {
    return (Scheduler)
        Proxy.newProxyInstance(
            Scheduler.class.getClassLoader(), new Class<?>[] {Scheduler.class}, (_, _, _) -> 0L);
  }
}
