package io.weir.runtime.operator.window;

import io.weir.api.Window;
import io.weir.api.Windows;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.update.UpdateCheck;
import io.weir.runtime.plan.CalendarBounds;
import io.weir.runtime.plan.WindowBounds;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Fails a task before a change of the time-zone database can change a calendar window: when the
 * worker's rules give a record another window than the plan's, or when the plan's give other bounds
 * to windows that a restored snapshot has records of. See journal/calendar-windows.md.
 */
public final class ZoneRulesCheck {
  // Offsets are constant before this range, and repeat each year at its end.
  private static final long MIN_TIME = Instant.parse("1800-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_START = Instant.parse("2199-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_END = Instant.parse("2200-01-01T00:00:00Z").toEpochMilli();

  private static final String RANGES_SUFFIX = "-ranges";

  /**
   * A hash of the window bounds from {@code start} to {@code end}. Release 0.4.0 stores one for all
   * open windows and those between them.
   */
  record State(long start, long end, long boundsHash) {}

  /** The stored form, with one hash for each sequence of adjacent windows. */
  record Ranges(List<State> ranges) {}

  private final String operatorId;
  private final Windows.Calendar calendar;
  private final WindowBounds plannedBounds;
  private final CalendarBounds localBounds;

  /** The disjoint ranges of the windows that have had a record. */
  private final NavigableMap<Long, Long> endsByStart = new TreeMap<>();

  /** The ranges of the last snapshot, which are valid while its time has {@link #lastPaneStart}. */
  private List<State> lastRanges = List.of();

  private long lastPaneStart;
  private @Nullable State lastTotalRange;

  private ZoneRulesCheck(Windows.Calendar calendar, JobPlan.Vertex vertex) {
    this.operatorId = vertex.id();
    this.calendar = calendar;
    this.plannedBounds = WindowBounds.createBounds(calendar, vertex);
    this.localBounds = new CalendarBounds(calendar.unit(), calendar.zone().getRules());
  }

  /**
   * Checks the restored {@code section}. Returns null unless {@code windows} follow a calendar.
   *
   * @param vertex that of the window operator
   */
  public static @Nullable ZoneRulesCheck restoreCheck(
      Windows windows, JobPlan.Vertex vertex, RestoredState restored, String section) {
    if (!(windows instanceof Windows.Calendar calendar)) {
      return null;
    }
    var check = new ZoneRulesCheck(calendar, vertex);
    var sections = restored.readSections(section + RANGES_SUFFIX, Ranges.class);
    sections.forEach(stored -> stored.value().ranges().forEach(check::addState));
    if (sections.isEmpty()) {
      restored.readSections(section, State.class).forEach(stored -> check.addState(stored.value()));
    }
    return check;
  }

  /** Call it before a record with {@code timestamp} joins the window with these planned bounds. */
  void checkWindow(long timestamp, long start, long end) {
    Window local = localBounds.findWindow(timestamp);
    if (local.start() != start || local.end() != end) {
      throw new IllegalStateException(
          "operator %s was planned with other rules for zone=%s than this worker has: the window from %s to %s would be from %s to %s. Install the current time-zone database on all workers, and run job update"
              .formatted(
                  operatorId,
                  calendar.zone(),
                  Instant.ofEpochMilli(start),
                  Instant.ofEpochMilli(end),
                  Instant.ofEpochMilli(local.start()),
                  Instant.ofEpochMilli(local.end())));
    }
    addRange(start, end);
  }

  /** Omits the windows that end at or before {@code time}, except for the end of the last one. */
  public void writeSnapshot(SnapshotWriter snapshot, String section, long time) {
    if (endsByStart.isEmpty()) {
      return;
    }
    long paneStart = plannedBounds.findPaneStart(Math.clamp(time, MIN_TIME, MAX_END));
    if (lastRanges.isEmpty() || paneStart != lastPaneStart) {
      lastRanges = listOpenRanges(paneStart);
      lastPaneStart = paneStart;
      lastTotalRange = null;
    }
    snapshot.putSection(section + RANGES_SUFFIX, Ranges.class, new Ranges(lastRanges));
    if (!FormatVersion.isActive(5)) {
      if (lastTotalRange == null) {
        lastTotalRange = createState(lastRanges.getFirst().start(), lastRanges.getLast().end());
      }
      snapshot.putSection(section, State.class, lastTotalRange);
    }
  }

  private List<State> listOpenRanges(long paneStart) {
    Long firstStart = endsByStart.floorKey(paneStart);
    var ranges = new ArrayList<State>();
    endsByStart
        .tailMap(firstStart == null ? paneStart : firstStart)
        .forEach((start, end) -> ranges.add(createState(Math.clamp(paneStart, start, end), end)));
    return ranges;
  }

  private State createState(long start, long end) {
    return new State(start, end, computeBoundsHash(start, end));
  }

  private void addState(State state) {
    if (computeBoundsHash(state.start(), state.end()) != state.boundsHash()) {
      throw new IllegalStateException(
          "operator %s has records in windows from %s to %s, to which the current rules for zone=%s give other bounds. Compute them again with job rewind %s, or install the former time-zone database and run job update"
              .formatted(
                  operatorId,
                  Instant.ofEpochMilli(state.start()),
                  Instant.ofEpochMilli(state.end()),
                  calendar.zone(),
                  UpdateCheck.DROPPED_STATE.formatOption(operatorId)));
    }
    addRange(state.start(), state.end());
  }

  /** Merges the range with those that it overlaps or touches. */
  private void addRange(long start, long end) {
    long first = Math.clamp(start, MIN_TIME, MAX_START);
    long last = Math.clamp(end, first, MAX_END);
    Map.Entry<Long, Long> other = endsByStart.floorEntry(last);
    if (other != null && other.getKey() <= first && other.getValue() >= last) {
      return;
    }
    while (other != null && other.getValue() >= first) {
      first = Math.min(first, other.getKey());
      last = Math.max(last, other.getValue());
      endsByStart.remove(other.getKey());
      other = endsByStart.floorEntry(last);
    }
    endsByStart.put(first, last);
    lastRanges = List.of();
  }

  private long computeBoundsHash(long start, long end) {
    long lastBound = Math.clamp(end, MIN_TIME, MAX_END);
    long bound = plannedBounds.findPaneStart(Math.clamp(start, MIN_TIME, MAX_START));
    long hash = bound;
    while (bound < lastBound) {
      bound = plannedBounds.findNextBound(bound);
      hash = Long.rotateLeft(hash * 0x9E3779B97F4A7C15L, 31) + bound;
    }
    return hash;
  }
}
