package io.weir.runtime.operator.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.plan.VersionOrder;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Origins;
import io.weir.runtime.record.ResultPath;
import io.weir.runtime.record.Times;
import io.weir.runtime.snapshot.RestoredState;
import io.weir.runtime.snapshot.SnapshotWriter;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Positions the results that a stateful function sends to a temporal join as versions. A record's
 * result has the record's position. That of a timer takes effect at the timer's timestamp, so the
 * versions' time follows the watermark if there are timers. No result precedes an earlier one of
 * its key.
 */
public final class VersionPositions {
  private static final String SECTION = "version-time";

  /** The stored form. No later version has a lower log time. */
  record State(long time) {}

  private record Position(long logTime, int origin, long offset, ResultPath path) {
    static final Comparator<Position> ORDER =
        Comparator.comparingLong(Position::logTime)
            .thenComparingInt(Position::origin)
            .thenComparingLong(Position::offset)
            .thenComparing(Position::path);
  }

  private final CurrentRecord current;
  private final ByteWriter buffer = new ByteWriter();
  private final ByteReader reader = new ByteReader();
  private @Nullable StateTable table;

  private StateKey key = new StateKey();

  /** That of the current call's results, or null before the first. */
  private @Nullable Position position;

  private long lagMillis;
  private long minTime = Times.UNKNOWN;

  public VersionPositions(CurrentRecord current) {
    this.current = current;
  }

  /** Returns the input of {@code edge}, which leads to the versions of a temporal join. */
  public Consumer<Object> wrapEdge(Consumer<Object> edge) {
    return value -> {
      Position own = getPosition();
      if (position == null) {
        position = storePosition();
      }
      setPosition(position);
      try {
        edge.accept(value);
      } finally {
        setPosition(own);
      }
    };
  }

  /** Returns a lower bound on the log times of the versions of a function at {@code outputTime}. */
  public long getTime(long outputTime) {
    return Math.max(minTime, Times.subtractMillis(outputTime, lagMillis));
  }

  void writeSnapshot(SnapshotWriter snapshot, long outputTime) {
    snapshot.putSection(SECTION, State.class, new State(getTime(outputTime)));
  }

  /** {@code lowered} is true if a reset has lowered {@code outputTime}. */
  void restoreState(KeyedSetup setup, long outputTime, boolean lowered) {
    lagMillis = VersionOrder.dependsOnTimers(setup.node()) ? setup.latenessMillis().getFirst() : 0;
    RestoredState restored = setup.context().restored();
    long startTime =
        restored.getSnapshots().isEmpty()
            ? Math.min(outputTime, restored.getDownstreamWatermarks().minVersionTime())
            : outputTime;
    minTime =
        restored.readSections(SECTION, State.class).stream()
            .mapToLong(section -> section.value().time())
            .reduce(startTime, Math::min);
    table = setup.store().getTable("version-positions", KeyedStore.NO_LIST);
    table.enableExpiry();
    if (lowered) {
      table.removeNamespacesBelow(1);
    }
  }

  /** {@code callKey} must stay valid until the function returns. */
  void startCall(StateKey callKey) {
    key = callKey;
    position = null;
  }

  /** An entry starts with its expiry time, which is one millisecond after its log time. */
  private Position storePosition() {
    long logTime =
        current.origin == Origins.NONE && lagMillis > 0
            ? Math.min(current.logTime, findTimerTime())
            : current.logTime;
    var own = new Position(logTime, current.origin, current.offset, current.getResultPath());
    StateTable positions = requireNonNull(table);
    buffer.setPosition(0);
    if (positions.getValue(0, key, buffer)) {
      reader.wrapRange(buffer.getArray(), 0, buffer.getPosition());
      var stored =
          new Position(
              reader.readLong() - 1,
              reader.readInt(),
              reader.readLong(),
              reader.getRemaining() > 0 ? ResultPath.readFrom(reader) : ResultPath.EMPTY);
      if (Position.ORDER.compare(stored, own) > 0) {
        return stored;
      }
    }
    buffer.setPosition(0);
    buffer.writeLong(Times.addMillis(logTime, 1));
    buffer.writeInt(current.origin);
    buffer.writeLong(current.offset);
    if (!own.path().isEmpty()) {
      own.path().writeTo(buffer);
    }
    positions.putValue(0, key, buffer.getArray(), 0, buffer.getPosition());
    return own;
  }

  /** A timer before {@code minTime} follows the stored versions, also those at that log time. */
  private long findTimerTime() {
    return current.timestamp < minTime ? Times.addMillis(minTime, 1) : current.timestamp;
  }

  private Position getPosition() {
    return new Position(current.logTime, current.origin, current.offset, current.getResultPath());
  }

  private void setPosition(Position next) {
    current.logTime = next.logTime();
    current.origin = next.origin();
    current.offset = next.offset();
    current.setResultPath(next.path());
  }
}
