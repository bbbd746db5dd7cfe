package io.weir.codec.json;

import io.weir.api.io.MalformedRecordException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The position of a change event in its database's log. It orders the events of one row only, since
 * the log interleaves concurrent transactions.
 *
 * @param sortKey the parts of the position, each after its length
 * @param commitMillis the event's {@code source.ts_ms}, or 0
 */
public record DebeziumPosition(String sortKey, long commitMillis, boolean isDeletion) {
  /**
   * The fields of {@code source} for MySQL and MariaDB, SQL Server and Db2, Oracle, PostgreSQL.
   * MySQL's {@code row} is none: it restarts in each statement of a compressed transaction, whose
   * events all have one {@code pos}.
   */
  private static final List<String> PART_NAMES =
      List.of("file", "pos", "commit_lsn", "change_lsn", "scn", "lsn");

  private static final int MAX_PART_LENGTH = 100;

  /**
   * Returns null for a malformed event, one without a position, and a snapshot's row, whose
   * position can be after that of its next change.
   */
  public static @Nullable DebeziumPosition findPosition(byte[] array, int offset, int length) {
    try {
      return (DebeziumPosition)
          DebeziumJson.readPayload(array, offset, length, DebeziumPosition::readEvent);
    } catch (MalformedRecordException _) {
      return null;
    }
  }

  /** Positions go back in a restored or replaced database, whose commit times do not. */
  public boolean isBefore(DebeziumPosition other) {
    return sortKey.compareTo(other.sortKey) < 0 && commitMillis <= other.commitMillis;
  }

  private static @Nullable DebeziumPosition readEvent(JsonReader reader)
      throws MalformedRecordException {
    String operation = "";
    DebeziumPosition source = null;
    for (boolean more = reader.enterContainer('{', '}');
        more;
        more = reader.continueContainer('}')) {
      String name = reader.readString();
      reader.expectToken(':');
      switch (name) {
        case "op" -> operation = reader.readString();
        case "source" -> source = readSource(reader);
        default -> reader.skipValue();
      }
    }
    return source == null || !List.of("c", "u", "d").contains(operation)
        ? null
        : new DebeziumPosition(source.sortKey, source.commitMillis, operation.equals("d"));
  }

  private static @Nullable DebeziumPosition readSource(JsonReader reader)
      throws MalformedRecordException {
    var parts = new @Nullable String[PART_NAMES.size()];
    long commitMillis = 0;
    for (boolean more = reader.enterContainer('{', '}');
        more;
        more = reader.continueContainer('}')) {
      String name = reader.readString();
      reader.expectToken(':');
      if (reader.consumeNull()) {
        continue;
      }
      if (name.equals("ts_ms")) {
        commitMillis = reader.readInteger();
      } else if (PART_NAMES.contains(name)) {
        parts[PART_NAMES.indexOf(name)] = reader.readJsonText(0, MAX_PART_LENGTH);
      } else {
        reader.skipValue();
      }
    }
    // From 11.4 on, MariaDB logs rows without a position.
    if (parts[PART_NAMES.indexOf("pos")] instanceof String position
        && (position.equals("0") || position.startsWith("-"))) {
      return null;
    }
    var sortKey = new StringBuilder();
    for (String part : parts) {
      if (part != null) {
        sortKey.append((char) part.length()).append(part);
      }
    }
    return sortKey.isEmpty() ? null : new DebeziumPosition(sortKey.toString(), commitMillis, false);
  }
}
