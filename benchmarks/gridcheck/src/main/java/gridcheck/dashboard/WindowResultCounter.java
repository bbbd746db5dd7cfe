package gridcheck.dashboard;

import gridcheck.job.JobParameters;
import gridcheck.job.Reading;
import gridcheck.json.MalformedValueException;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/**
 * Derives from the readings how many results each window has: one for each meter with an accepted
 * reading. The output cannot tell, since a meter without a reading looks like one whose result is
 * pending. Not thread-safe.
 */
public final class WindowResultCounter {
  private final JobParameters parameters;
  private final BiConsumer<Long, Integer> listener;
  private final long[] logTimes;
  private final TreeMap<Long, Set<String>> metersByStart = new TreeMap<>();
  private long minLogTime;

  /**
   * {@code listener} gets the start and the result count of each window that the readings close.
   */
  public WindowResultCounter(
      JobParameters parameters, int partitionCount, BiConsumer<Long, Integer> listener) {
    this.parameters = parameters;
    this.listener = listener;
    logTimes = new long[partitionCount];
  }

  /** Takes each partition's records in offset order. A heartbeat has no {@code value}. */
  public void addRecord(int partition, long timestamp, byte[] value) {
    long previousLogTime = logTimes[partition];
    long logTime = Math.max(previousLogTime, JobParameters.clampTimestamp(timestamp));
    logTimes[partition] = logTime;
    if (value != null && value.length > 0) {
      addReading(value, logTime);
    }
    if (previousLogTime == minLogTime && logTime > previousLogTime) {
      closeWindows();
    }
  }

  private void addReading(byte[] value, long logTime) {
    try {
      Reading reading = Reading.parseValue(value);
      if (reading.ts() >= logTime - parameters.latenessMs()
          && reading.ts() <= logTime + parameters.maxSkewMs()) {
        metersByStart
            .computeIfAbsent(parameters.getWindowStart(reading.ts()), _ -> new HashSet<>())
            .add(reading.meter());
      }
    } catch (MalformedValueException _) {
      // The job rejects it.
    }
  }

  private void closeWindows() {
    minLogTime = Arrays.stream(logTimes).min().orElseThrow();
    while (!metersByStart.isEmpty()
        && parameters.getCloseTime(metersByStart.firstKey()) <= minLogTime) {
      Map.Entry<Long, Set<String>> window = metersByStart.pollFirstEntry();
      listener.accept(window.getKey(), window.getValue().size());
    }
  }
}
