import com.sun.management.OperatingSystemMXBean;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.KeyHash;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.checkpoint.StateBackend;
import io.weir.state.StateKey;
import io.weir.state.keyed.StateTable;
import io.weir.state.keyed.BulkLoader;
import io.weir.state.keyed.Manifest;
import io.weir.state.memory.Entry;
import io.weir.store.DirectoryStore;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.rocksdb.BlockBasedTableConfig;
import org.rocksdb.BloomFilter;
import org.rocksdb.CompressionType;
import org.rocksdb.EnvOptions;
import org.rocksdb.IngestExternalFileOptions;
import org.rocksdb.LRUCache;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;
import org.rocksdb.SstFileWriter;

/**
 * Compares the reads of Weir's runs and of RocksDB on the grid job's history. See
 * journal/cold-tier.md.
 *
 * <pre>java -cp 'weir-cli/target/lib/*:rocksdbjni-11.8.1-linux64.jar' ColdTier.java weir|rocksdb DIRECTORY</pre>
 */
public final class ColdTier {
  private static final int METER_COUNT = 200_000;
  private static final int SLOT_COUNT = 6;
  private static final int VALUE_BYTES = 480;
  private static final long MEMORY_BYTES = 120L << 20;

  /** Both methods return the value's first long, or -1 if it is absent. */
  private interface Tier {
    long readRandom(int slot, StateKey key);

    /** Is called with ascending keys. */
    long readNext(int slot, StateKey key);
  }

  private static final StateKey[] KEYS = createKeys("M");
  private static final StateKey[] ABSENT_KEYS = createKeys("X");

  public static void main(String[] arguments) throws Exception {
    Path directory = Files.createDirectories(Path.of(arguments[1]));
    Tier tier = arguments[0].equals("weir") ? openWeir(directory) : openRocksDb(directory);
    var random = new SplittableRandom(1);
    for (int round = 0; round < 3; round++) {
      measureReads("ordered", index -> {
        int slot = index / METER_COUNT;
        StateKey key = KEYS[index % METER_COUNT];
        checkValue(tier.readNext(slot, key), getTag(slot, key));
      });
      measureReads("random", index -> {
        int slot = random.nextInt(SLOT_COUNT / 2);
        StateKey key = KEYS[random.nextInt(METER_COUNT)];
        checkValue(tier.readRandom(slot, key), getTag(slot, key));
      });
      measureReads("absent", index ->
          checkValue(tier.readRandom(random.nextInt(SLOT_COUNT / 2), ABSENT_KEYS[random.nextInt(METER_COUNT)]), -1));
      System.out.println();
    }
    System.exit(0);
  }

  private static void measureReads(String name, IntConsumer read) {
    var system = (OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    long startNanos = system.getProcessCpuTime();
    IntStream.range(0, SLOT_COUNT * METER_COUNT).forEach(read);
    System.out.printf("%s=%d ", name, (system.getProcessCpuTime() - startNanos) / (SLOT_COUNT * METER_COUNT));
  }

  private static Tier openWeir(Path directory) throws Exception {
    var store = new DirectoryStore(Files.createDirectories(directory.resolve("store")));
    var storage =
        new StateBackend(store, directory.resolve("local"), MEMORY_BYTES, new ThreadScheduler("weir", 1)).openJob("job");
    BulkLoader loader = storage.createBulkLoader(1, KeyGroupRange.ALL, "loader");
    var value = new ByteWriter();
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      for (StateKey key : KEYS) {
        value.setPosition(0);
        value.writeBytes(createValue(slot, key));
        loader.writeEntry(new Manifest.NamespaceId("history", KeyedStore.NO_LIST, slot), key, value);
      }
      loader.flushTables();
    }
    StateTable table =
        storage.openKeyedStore(KeyGroupRange.ALL, List.of(loader.finishSnapshot()), "task").getTable("history", KeyedStore.NO_LIST);
    return new Tier() {
      @Override
      public long readRandom(int slot, StateKey key) {
        value.setPosition(0);
        return table.getValue(slot, key, value) ? ByteBuffer.wrap(value.getArray()).getLong() : -1;
      }

      @Override
      public long readNext(int slot, StateKey key) {
        return readRandom(slot, key);
      }
    };
  }

  /** Has the same heap-sized cache, a filter, no compression, one sorted level, and scans with an iterator. */
  private static Tier openRocksDb(Path directory) throws RocksDBException {
    RocksDB.loadLibrary();
    var tableConfig =
        new BlockBasedTableConfig().setBlockSize(2048).setFilterPolicy(new BloomFilter(12)).setBlockCache(new LRUCache(MEMORY_BYTES / 16));
    var options = new Options().setCreateIfMissing(true).setCompressionType(CompressionType.NO_COMPRESSION).setTableFormatConfig(tableConfig);
    RocksDB database = RocksDB.open(options, directory.resolve("db").toString());
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      String file = directory.resolve(slot + ".sst").toString();
      try (var writer = new SstFileWriter(new EnvOptions(), options)) {
        writer.open(file);
        for (StateKey key : KEYS) {
          writer.put(encodeKey(slot, key), createValue(slot, key));
        }
        writer.finish();
      }
      database.ingestExternalFile(List.of(file), new IngestExternalFileOptions().setMoveFiles(true));
    }
    var value = new byte[VALUE_BYTES];
    RocksIterator iterator = database.newIterator();
    return new Tier() {
      @Override
      public long readRandom(int slot, StateKey key) {
        try {
          return database.get(encodeKey(slot, key), value) < 0 ? -1 : ByteBuffer.wrap(value).getLong();
        } catch (RocksDBException exception) {
          throw new IllegalStateException(exception);
        }
      }

      @Override
      public long readNext(int slot, StateKey key) {
        byte[] encoded = encodeKey(slot, key);
        if (!iterator.isValid() || !Arrays.equals(iterator.key(), encoded)) {
          iterator.seek(encoded);
        }
        iterator.value(value);
        iterator.next();
        return ByteBuffer.wrap(value).getLong();
      }
    };
  }

  private static byte[] encodeKey(int slot, StateKey key) {
    return ByteBuffer.allocate(12 + key.length).putInt(slot).putLong(Entry.toOrder(key.hash)).put(key.array).array();
  }

  private static byte[] createValue(int slot, StateKey key) {
    return ByteBuffer.allocate(VALUE_BYTES).putLong(getTag(slot, key)).array();
  }

  private static long getTag(int slot, StateKey key) {
    return (key.hash + slot) >>> 1;
  }

  private static void checkValue(long actual, long expected) {
    if (actual != expected) {
      throw new AssertionError("actual=" + actual + " differs from expected=" + expected);
    }
  }

  private static StateKey[] createKeys(String prefix) {
    return IntStream.range(0, METER_COUNT)
        .mapToObj(index -> "%s%08d".formatted(prefix, index).getBytes(StandardCharsets.UTF_8))
        .map(bytes -> new StateKey().wrapRange(KeyHash.computeHash(bytes, 0, bytes.length), bytes, 0, bytes.length))
        .sorted(Comparator.comparingLong(key -> Entry.toOrder(key.hash)))
        .toArray(StateKey[]::new);
  }
}
