package io.weir.runtime.operator.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Times;
import io.weir.state.StateKey;
import io.weir.state.keyed.KeyedStore;
import io.weir.state.keyed.StateTable;
import java.util.Comparator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Positions the results that a stateful function sends to a temporal join as versions. A result
 * depends on all records that its key has received, which arrive out of log time order if they come
 * from several partitions. So it takes the latest of their positions, and replaces the key's
 * earlier results from there on.
 */
public final class VersionPositions {
  private record Position(long logTime, int origin, long offset) {
    static final Comparator<Position> ORDER =
        Comparator.comparingLong(Position::logTime)
            .thenComparingInt(Position::origin)
            .thenComparingLong(Position::offset);
  }

  private final CurrentRecord current;
  private final ByteWriter buffer = new ByteWriter();
  private final ByteReader reader = new ByteReader();
  private @Nullable StateTable table;

  /** Null unless a record is in process whose key has received a later one. */
  private @Nullable Position laterPosition;

  public VersionPositions(CurrentRecord current) {
    this.current = current;
  }

  /** Returns the input of {@code edge}, which leads to the versions of a temporal join. */
  public Consumer<Object> wrapEdge(Consumer<Object> edge) {
    return value -> {
      if (laterPosition == null) {
        edge.accept(value);
        return;
      }
      Position own = getPosition();
      setPosition(laterPosition);
      try {
        edge.accept(value);
      } finally {
        setPosition(own);
      }
    };
  }

  void openTable(KeyedSetup setup) {
    table = setup.store().getTable("version-positions", KeyedStore.NO_LIST);
    table.enableExpiry();
    if (!setup.findTimeResets().getRepairs().isEmpty()) {
      table.removeNamespacesBelow(1);
    }
  }

  /** An entry starts with its expiry time, which is one millisecond after its log time. */
  void startRecord(StateKey key) {
    StateTable positions = requireNonNull(table);
    buffer.setPosition(0);
    if (positions.getValue(0, key, buffer)) {
      reader.wrapRange(buffer.getArray(), 0, buffer.getPosition());
      var stored = new Position(reader.readLong() - 1, reader.readInt(), reader.readLong());
      if (Position.ORDER.compare(stored, getPosition()) > 0) {
        laterPosition = stored;
        return;
      }
    }
    buffer.setPosition(0);
    buffer.writeLong(Times.addMillis(current.logTime, 1));
    buffer.writeInt(current.origin);
    buffer.writeLong(current.offset);
    positions.putValue(0, key, buffer.getArray(), 0, buffer.getPosition());
  }

  void finishRecord() {
    laterPosition = null;
  }

  private Position getPosition() {
    return new Position(current.logTime, current.origin, current.offset);
  }

  private void setPosition(Position position) {
    current.logTime = position.logTime();
    current.origin = position.origin();
    current.offset = position.offset();
  }
}
