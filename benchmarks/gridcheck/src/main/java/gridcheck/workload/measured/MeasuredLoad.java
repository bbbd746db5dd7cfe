package gridcheck.workload.measured;

import static java.nio.charset.StandardCharsets.UTF_8;

import gridcheck.job.RecordKey;
import gridcheck.job.Topic;
import gridcheck.workload.InputRecord;
import gridcheck.workload.PartitionSource;
import gridcheck.workload.Values;
import gridcheck.workload.Workload;
import gridcheck.workload.WorkloadContext;
import gridcheck.workload.ZipfDistribution;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * The measured load of GRID_JOB.md. Records are partitioned by key with Kafka's default
 * partitioner.
 */
public class MeasuredLoad implements Workload {
  private static final double ALERT_PROBABILITY = 1e-3;
  private static final int SENSOR_COUNT = 8;
  private static final double SENSOR_TRAFFIC_SHARE = 0.01;
  private static final double FEEDER_ZIPF_EXPONENT = 0.8;

  @Override
  public List<PartitionSource> createReadingSources(WorkloadContext context) {
    var feederSizes = new ZipfDistribution(context.feederCount(), FEEDER_ZIPF_EXPONENT);
    String[] feederIds = createFeederIds(context);
    return planPartitions(context).parallelStream()
        .<PartitionSource>map(
            plan -> new ReadingSource(context, plan, feederSizes, feederIds, this))
        .toList();
  }

  @Override
  public List<PartitionSource> createFeederEventSources(WorkloadContext context) {
    String[] feederIds = createFeederIds(context);
    return IntStream.range(0, Topic.FEEDER_EVENTS.getPartitionCount())
        .mapToObj(partition -> createFeederEventSource(context, feederIds, partition))
        .toList();
  }

  /** Returns the share of the readings that raise an alert, {@code elapsedMs} after the start. */
  double getAlertProbability(long elapsedMs) {
    return ALERT_PROBABILITY;
  }

  double getSensorShare() {
    return SENSOR_TRAFFIC_SHARE;
  }

  String formatId(char prefix, int number, int minDigitCount) {
    return Values.formatId(prefix, number, minDigitCount);
  }

  final String formatDeviceId(int device) {
    return device < 0 ? formatId('S', ~device, 8) : formatId('M', device, 8);
  }

  private static PartitionSource createFeederEventSource(
      WorkloadContext context, String[] feederIds, int partition) {
    int partitionCount = Topic.FEEDER_EVENTS.getPartitionCount();
    Iterator<InputRecord> records =
        LongStream.iterate(0, index -> index + 1)
            .mapToObj(new FeederSchedule(context)::getEvent)
            .takeWhile(event -> event.timeMs() < context.getEndMs())
            .filter(
                event ->
                    RecordKey.fromId(feederIds[event.feeder()]).getPartition(partitionCount)
                        == partition)
            .map(
                event ->
                    new InputRecord(
                        event.timeMs(),
                        feederIds[event.feeder()].getBytes(UTF_8),
                        Values.formatFeederEvent(
                            feederIds[event.feeder()], event.closed(), event.nominalMv())))
            .iterator();
    return () -> records.hasNext() ? records.next() : null;
  }

  private String[] createFeederIds(WorkloadContext context) {
    return IntStream.range(0, context.feederCount())
        .mapToObj(feeder -> formatId('F', feeder, 5))
        .toArray(String[]::new);
  }

  /** Divides the readings among the partitions in proportion to the traffic of their devices. */
  private List<ReadingSource.Plan> planPartitions(WorkloadContext context) {
    List<ReadingSource.Plan> plans = new ArrayList<>();
    double cumulativeShare = 0;
    long assignedCount = 0;
    for (int[] devices :
        groupDevicesByPartition(context.meterCount(), context.readingPartitionCount())) {
      int sensorCount = (int) Arrays.stream(devices).filter(device -> device < 0).count();
      double sensorShare = getSensorShare() * sensorCount / SENSOR_COUNT;
      double meterShare =
          (1 - getSensorShare()) * (devices.length - sensorCount) / context.meterCount();
      double share = sensorShare + meterShare;
      cumulativeShare += share;
      long readingCount = Math.round(cumulativeShare * context.readingCount()) - assignedCount;
      assignedCount += readingCount;
      plans.add(
          new ReadingSource.Plan(
              plans.size(), devices, sensorCount, sensorShare / share, readingCount));
    }
    return plans;
  }

  private List<int[]> groupDevicesByPartition(int meterCount, int partitionCount) {
    int[] partitions =
        IntStream.range(-SENSOR_COUNT, meterCount)
            .parallel()
            .map(device -> RecordKey.fromId(formatDeviceId(device)).getPartition(partitionCount))
            .toArray();
    IntStream.Builder[] builders = new IntStream.Builder[partitionCount];
    Arrays.setAll(builders, _ -> IntStream.builder());
    for (int index = 0; index < partitions.length; index++) {
      builders[partitions[index]].add(index - SENSOR_COUNT);
    }
    return Arrays.stream(builders).map(builder -> builder.build().toArray()).toList();
  }
}
