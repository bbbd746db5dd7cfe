import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.Windows;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.SourceRecord;
import io.weir.api.function.RecordContext;
import io.weir.api.io.Decoder;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Aggregates generated readings by meter like the grid job, and writes the count and power of each. */
public final class ShuffleJob implements Job {
  private static final int PARTITION_COUNT = 12;
  private static final long WINDOW_MILLIS = Duration.ofDays(1).toMillis();

  public record Reading(String meter, String feeder, long ts, int power, int voltage) {}

  public record Summary(
      String feeder,
      long ts,
      int partition,
      long offset,
      long count,
      long totalPower,
      int maxPower,
      int minVoltage,
      int maxVoltage,
      long alertCount) {
    static Summary summarizeReading(Reading reading, RecordContext context) {
      return new Summary(
          reading.feeder,
          reading.ts,
          context.getPartition(),
          context.getOffset(),
          1,
          reading.power,
          reading.power,
          reading.voltage,
          reading.voltage,
          0);
    }

    Summary mergeWith(Summary other) {
      Summary latest = ts > other.ts ? this : other;
      return new Summary(
          latest.feeder,
          latest.ts,
          latest.partition,
          latest.offset,
          count + other.count,
          totalPower + other.totalPower,
          Math.max(maxPower, other.maxPower),
          Math.min(minVoltage, other.minVoltage),
          Math.max(maxVoltage, other.maxVoltage),
          alertCount + other.alertCount);
    }
  }

  public record Total(long count, long power) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    long partitionRate = parameters.getLong("rate", 0, 1) / PARTITION_COUNT;
    var source =
        new GeneratedSource(
            parameters.getLong("start-ms", 0, 0),
            partitionRate,
            partitionRate * parameters.getLong("seconds", 0, 1),
            parameters.getInt("meters", 0, 1));
    graph
        .readFrom("readings", source, EventTime.<Reading>ofLogTime().withoutJumpConfirmation())
        .keyBy(String.class, Reading::meter)
        .window(Windows.tumbling(Duration.ofMillis(WINDOW_MILLIS)))
        .aggregate(Summary.class, Summary::summarizeReading, Summary::mergeWith)
        .process(
            "meters",
            Total.class,
            (_, summary, context) -> context.emit(new Total(summary.count, summary.totalPower)))
        .writeTo(
            "output",
            FileSink.of(
                Path.of(parameters.getString("output")), FileFormat.ofJsonLines(Total.class, JsonNaming.SNAKE_CASE)).withUnorderedShards(4));
  }

  /** A partition's records become readable at {@code partitionRate} from {@code startMillis}. */
  private record GeneratedSource(
      long startMillis, long partitionRate, long endOffset, int meterCount)
      implements Source<Reading> {
    @Override
    public Class<Reading> getRecordType() {
      return Reading.class;
    }

    @Override
    public boolean isBounded() {
      return true;
    }

    @Override
    public int fetchPartitionCount() {
      return PARTITION_COUNT;
    }

    @Override
    public SourceReader<Reading> createReader(ConnectorContext context, Runnable wakeUp) {
      return new GeneratedReader(this, wakeUp);
    }
  }

  /** Has new records every 50 ms, like a Kafka source that feeds only windows. */
  private static final class GeneratedReader implements SourceReader<Reading> {
    private final GeneratedSource source;
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
    private final Map<Integer, Long> nextOffsets = new TreeMap<>();
    private final SourceRecord record = new SourceRecord();
    private final Decoder<Reading> decoder = (_, _, _) -> createReading();
    private final byte[] digits = new byte[10];
    private volatile long readableOffset;

    GeneratedReader(GeneratedSource source, Runnable wakeUp) {
      this.source = source;
      record.array = new byte[1];
      record.valueLength = 1;
      Runnable fetch =
          () -> {
            long elapsedMillis = System.currentTimeMillis() - source.startMillis;
            readableOffset = Math.min(source.endOffset, elapsedMillis * source.partitionRate / 1000);
            wakeUp.run();
          };
      timer.scheduleWithFixedDelay(fetch, 0, 50, TimeUnit.MILLISECONDS);
    }

    @Override
    public void addPartition(int partition, long startOffset) {
      nextOffsets.put(partition, Math.max(0, startOffset));
    }

    @Override
    public boolean pollRecords(SourceOutput<Reading> output) {
      long limit = readableOffset;
      for (Map.Entry<Integer, Long> entry : nextOffsets.entrySet()) {
        record.partition = entry.getKey();
        record.nextOffset = entry.getValue();
        boolean accepts = true;
        while (accepts && record.nextOffset < limit) {
          record.offset = record.nextOffset++;
          // All records lie in one window.
          record.timestamp =
              source.startMillis / WINDOW_MILLIS * WINDOW_MILLIS
                  + record.offset * 1000 / source.partitionRate;
          accepts = output.emitRecord(record, decoder);
        }
        entry.setValue(record.nextOffset);
        if (!accepts) {
          return true;
        }
        if (record.nextOffset == source.endOffset) {
          nextOffsets.remove(record.partition);
          output.finishPartition(record.partition);
          return true;
        }
      }
      return false;
    }

    @Override
    public void acknowledgeOffsets(Map<Integer, Long> offsets) {}

    @Override
    public void close() {
      timer.shutdownNow();
    }

    /** As in a topic that is keyed by meter, each meter has one partition. */
    private Reading createReading() {
      long hash = (record.offset * PARTITION_COUNT + record.partition) * 0x9E3779B97F4A7C15L;
      hash = (hash ^ hash >>> 29) * 0xD6E8FEB86659FD93L;
      int meter =
          (int) ((hash >>> 32) * (source.meterCount / PARTITION_COUNT) >>> 32) * PARTITION_COUNT
              + record.partition;
      return new Reading(
          formatId(meter, 10),
          formatId(meter % 4000, 6),
          record.timestamp,
          (int) (record.offset % 4000),
          225_000 + (int) (hash & 8191));
    }

    private String formatId(int number, int length) {
      for (int index = 0, rest = number; index < length; index++, rest /= 10) {
        digits[length - 1 - index] = (byte) ('0' + rest % 10);
      }
      return new String(digits, 0, length, StandardCharsets.ISO_8859_1);
    }
  }
}
