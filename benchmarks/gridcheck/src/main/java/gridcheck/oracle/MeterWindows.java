package gridcheck.oracle;

import gridcheck.job.JobParameters;
import gridcheck.job.Reading;
import gridcheck.job.RecordKey;
import gridcheck.job.Window;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** One meter's windows by ascending start. Scores are computed on demand, to save memory. */
final class MeterWindows implements ExpectedSequence {
  private final String meter;
  private final JobParameters parameters;
  private final List<WindowAggregate> windows = new ArrayList<>(2);

  MeterWindows(String meter, JobParameters parameters) {
    this.meter = meter;
    this.parameters = parameters;
  }

  /** Synchronized because one meter may appear in several input partitions. */
  synchronized void addReading(Reading reading, int partition, long offset, boolean raisedAlert) {
    long start = parameters.getWindowStart(reading.ts());
    int index = windows.size() - 1;
    while (index >= 0 && windows.get(index).start > start) {
      index--;
    }
    if (index < 0 || windows.get(index).start != start) {
      index++;
      windows.add(index, new WindowAggregate(start));
    }
    windows.get(index).addReading(reading, partition, offset, raisedAlert);
  }

  /**
   * Keeps only the windows that {@code minLogTime}, which is min(R, F), closes and that start after
   * {@code maxSkippedTs}, and links each to its history.
   */
  void closeWindows(long maxSkippedTs, long minLogTime) {
    windows.removeIf(window -> window.start <= maxSkippedTs);
    while (!windows.isEmpty() && parameters.getCloseTime(windows.getLast().start) > minLogTime) {
      windows.removeLast();
    }
    Map<Long, WindowAggregate> lastWindowBySlot = new HashMap<>();
    for (WindowAggregate window : windows) {
      window.previousInSlot = lastWindowBySlot.put(parameters.getSlot(window.start), window);
    }
  }

  @Override
  public int getRecordCount() {
    return windows.size();
  }

  @Override
  public long getPosition(int index) {
    return windows.get(index).start;
  }

  @Override
  public Window getRecord(int index) {
    WindowAggregate window = windows.get(index);
    List<WindowAggregate> history = collectHistory(window);
    return new Window(
        RecordKey.fromId(meter),
        meter,
        window.feeder,
        window.start,
        window.count,
        window.getMeanPowerW(),
        window.maxPowerW,
        window.minVoltageMv,
        window.maxVoltageMv,
        window.alertCount,
        history.size(),
        Scorer.scoreWindow(window, history));
  }

  private List<WindowAggregate> collectHistory(WindowAggregate current) {
    List<WindowAggregate> history = new ArrayList<>();
    WindowAggregate window = current.previousInSlot;
    while (window != null && history.size() < parameters.historyDepth()) {
      history.add(window);
      window = window.previousInSlot;
    }
    history.addAll(
        PreloadedHistory.listWindows(
            parameters,
            meter,
            parameters.getSlot(current.start),
            parameters.historyDepth() - history.size()));
    return history;
  }
}
