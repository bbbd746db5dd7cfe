package gridcheck.floor;

import static java.nio.charset.StandardCharsets.UTF_8;

import gridcheck.job.Topic;
import gridcheck.kafka.Cluster;
import gridcheck.kafka.Part;
import gridcheck.load.WallClock;
import gridcheck.workload.Values;
import gridcheck.workload.WorkloadContext;
import java.util.ArrayList;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Writes a precomputed window for each meter at each close. */
public final class WindowBurst {
  private static final int THREAD_COUNT = 4;

  /** Consumers read one transaction while the next is written. */
  private static final int TRANSACTION_COUNT = 8;

  private static final String PREFIX = "{\"start\":";

  private WindowBurst() {}

  /** The result completes after the last close of the load. */
  public static CompletableFuture<Void> startWriters(
      Cluster cluster, WorkloadContext context, Part part) {
    return CompletableFuture.allOf(
        IntStream.range(0, THREAD_COUNT)
            .mapToObj(
                index -> new Part(part.index() * THREAD_COUNT + index, part.count() * THREAD_COUNT))
            .map(
                meters ->
                    CompletableFuture.runAsync(
                        () -> writeCloses(cluster, context, meters),
                        Thread.ofPlatform().daemon()::start))
            .toArray(CompletableFuture[]::new));
  }

  private static void writeCloses(Cluster cluster, WorkloadContext context, Part meters) {
    var records = new ArrayList<ProducerRecord<byte[], byte[]>>();
    var random = new SplittableRandom(meters.index());
    String topic = cluster.getTopicName(Topic.WINDOWS);
    for (int meter = meters.index(); meter < context.meterCount(); meter += meters.count()) {
      String id = Values.formatId('M', meter, 8);
      records.add(
          new ProducerRecord<>(topic, id.getBytes(UTF_8), formatWindow(id, context, random)));
    }
    try (var writer = new TransactionWriter(cluster)) {
      for (long start : context.streamClosingWindowStarts().toArray()) {
        byte[] digits = Long.toString(start).getBytes(UTF_8);
        records.forEach(
            record -> System.arraycopy(digits, 0, record.value(), PREFIX.length(), digits.length));
        WallClock.sleepUntil(context.job().getCloseTime(start));
        int step = Math.ceilDiv(records.size(), TRANSACTION_COUNT);
        for (int index = 0; index < records.size(); index += step) {
          writer.commitRecords(records.subList(index, Math.min(records.size(), index + step)));
        }
      }
    }
  }

  private static byte[] formatWindow(
      String meter, WorkloadContext context, SplittableRandom random) {
    int meanPower = random.nextInt(-500, 3500);
    return (PREFIX
            + context.startMs()
            + ",\"meter\":\""
            + meter
            + "\",\"feeder\":\""
            + Values.formatId('F', random.nextInt(context.feederCount()), 5)
            + "\",\"count\":"
            + random.nextInt(5, 25)
            + ",\"mean_power_w\":"
            + meanPower
            + ",\"max_power_w\":"
            + (meanPower + random.nextInt(300))
            + ",\"min_voltage_mv\":"
            + random.nextInt(220_800, 224_000)
            + ",\"max_voltage_mv\":"
            + random.nextInt(236_000, 239_200)
            + ",\"alert_count\":0,\"history_count\":0,\"score\":null}")
        .getBytes(UTF_8);
  }
}
