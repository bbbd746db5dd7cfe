package gridcheck.oracle;

import gridcheck.job.Alert;
import gridcheck.job.Cutover;
import gridcheck.job.FeederEvent;
import gridcheck.job.JobParameters;
import gridcheck.job.OutputRecord;
import gridcheck.job.Reading;
import gridcheck.job.RecordKey;
import gridcheck.job.Reject;
import gridcheck.job.Topic;
import gridcheck.json.MalformedValueException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;

/**
 * The reference implementation of GRID_JOB.md as a batch program: all feeder events first, then all
 * readings.
 */
public final class Oracle {
  private static final long MINUS_INFINITY = Long.MIN_VALUE;

  private final JobParameters parameters;
  private final Cutover cutover;
  private final FeederTable feederTable = new FeederTable();
  private final Map<Object, RecordList> alerts = new ConcurrentHashMap<>();
  private final Map<Object, RecordList> rejects = new ConcurrentHashMap<>();
  private final Map<String, MeterWindows> windows = new ConcurrentHashMap<>();

  /** F of GRID_JOB.md. */
  private long feederLogTime;

  private Oracle(JobParameters parameters, Cutover cutover) {
    this.cutover = cutover;
    this.parameters = parameters;
  }

  public static ExpectedOutput computeOutput(JobParameters parameters, InputLogs input) {
    return computeOutput(parameters, input, Cutover.NONE);
  }

  public static ExpectedOutput computeOutput(
      JobParameters parameters, InputLogs input, Cutover cutover) {
    return new Oracle(parameters, cutover).processInput(input);
  }

  private ExpectedOutput processInput(InputLogs input) {
    List<InputPartition> feederPartitions = processTopic(input, Topic.FEEDER_EVENTS);
    feederLogTime = getMinLogTime(feederPartitions);
    List<InputPartition> readingPartitions = processTopic(input, Topic.READINGS);
    long minLogTime = Math.min(getMinLogTime(readingPartitions), feederLogTime);
    long maxSkippedTs =
        readingPartitions.stream()
            .mapToLong(partition -> partition.maxSkippedTs)
            .max()
            .orElseThrow();
    windows.values().parallelStream()
        .forEach(meterWindows -> meterWindows.closeWindows(maxSkippedTs, minLogTime));
    var inputCounts =
        new ExpectedOutput.InputCounts(
            countValues(readingPartitions), countValues(feederPartitions));
    return new ExpectedOutput(alerts, windows, rejects, inputCounts);
  }

  private List<InputPartition> processTopic(InputLogs input, Topic topic) {
    List<InputPartition> partitions =
        IntStream.range(0, input.getPartitionCount(topic))
            .mapToObj(partition -> new InputPartition(topic, partition))
            .toList();
    input.readTopic(topic, partitions);
    return partitions.stream()
        .filter(handler -> input.includesPartition(topic, handler.partition))
        .toList();
  }

  private static long getMinLogTime(List<InputPartition> partitions) {
    return partitions.stream().mapToLong(partition -> partition.logTime).min().orElseThrow();
  }

  private static long countValues(List<InputPartition> partitions) {
    return partitions.stream().mapToLong(partition -> partition.valueCount).sum();
  }

  private static void appendRecord(Map<Object, RecordList> sequences, OutputRecord record) {
    sequences.computeIfAbsent(record.getSequenceId(), _ -> new RecordList()).appendRecord(record);
  }

  private final class InputPartition implements InputLogs.PartitionHandler {
    private final Topic topic;
    private final int partition;
    private long logTime = MINUS_INFINITY;
    private long valueCount;

    /** The latest {@code ts} that a reading before the cutover can have. */
    private long maxSkippedTs = MINUS_INFINITY;

    InputPartition(Topic topic, int partition) {
      this.topic = topic;
      this.partition = partition;
    }

    @Override
    public void handleRecord(long offset, long timestamp, byte[] key, byte[] value) {
      logTime = Math.max(logTime, JobParameters.clampTimestamp(timestamp));
      if (offset < cutover.getFirstOffset(topic, partition)) {
        maxSkippedTs = logTime + parameters.maxSkewMs();
        return;
      }
      if (value == null || value.length == 0) {
        return;
      }
      valueCount++;
      try {
        if (topic == Topic.FEEDER_EVENTS) {
          feederTable.addEvent(FeederEvent.parseValue(value), logTime, partition, offset);
        } else {
          handleReading(Reading.parseValue(value), key, offset);
        }
      } catch (MalformedValueException exception) {
        rejectRecord(key, offset, "malformed");
      }
    }

    private void handleReading(Reading reading, byte[] key, long offset) {
      if (reading.ts() < logTime - parameters.latenessMs()) {
        rejectRecord(key, offset, "late");
      } else if (reading.ts() > logTime + parameters.maxSkewMs()) {
        rejectRecord(key, offset, "future");
      } else if (feederLogTime > logTime) {
        joinReading(reading, offset);
      }
    }

    private void joinReading(Reading reading, long offset) {
      String meter = reading.meter();
      FeederEvent event = feederTable.findEvent(reading.feeder(), Math.min(reading.ts(), logTime));
      String kind = event == null ? null : event.getAlertKind(reading.voltageMv());
      if (kind != null) {
        appendRecord(
            alerts,
            new Alert(
                RecordKey.fromId(meter),
                meter,
                reading.feeder(),
                reading.ts(),
                kind,
                reading.voltageMv(),
                partition,
                offset));
      }
      MeterWindows meterWindows = windows.get(meter);
      if (meterWindows == null) {
        meterWindows = windows.computeIfAbsent(meter, _ -> new MeterWindows(meter, parameters));
      }
      meterWindows.addReading(reading, partition, offset, kind != null);
    }

    private void rejectRecord(byte[] key, long offset, String reason) {
      appendRecord(
          rejects, new Reject(new RecordKey(key), topic.getBaseName(), partition, offset, reason));
    }
  }
}
