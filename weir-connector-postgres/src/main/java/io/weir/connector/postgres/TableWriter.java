package io.weir.connector.postgres;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.RecordDiverter;
import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteWriter;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * Publishes one shard's chunks. Opening claims the shard's progress row with a new writer id. Each
 * transaction is one request that advances that row and inserts only if the id and the preceding
 * sequence are still there, so a paused worker holds no lock and a delayed request has no effect.
 */
final class TableWriter implements SinkWriter {
  /** The version of staged chunks and of progress rows. */
  static final byte FORMAT_VERSION = 1;

  /** The time for repeated updates of one row in one transaction is quadratic in their count. */
  private static final int MAX_TRANSACTION_BYTES = 512 * 1024;

  /** Releases the locks of a worker that pauses while it searches for refused rows. */
  private static final String START_SEARCH =
      "SET LOCAL idle_in_transaction_session_timeout = '30s'; SET CONSTRAINTS ALL IMMEDIATE";

  private final Connection connection;
  private final String table;
  private final TableStatements statements;
  private final ProgressTable progress;
  private final String publicationSql;
  private final UUID writerId = UUID.randomUUID();
  private long publishedSequence;

  private TableWriter(Connection connection, TableMapping mapping) throws SQLException {
    TableCatalog catalog = TableCatalog.readCatalog(connection, mapping);
    this.connection = connection;
    this.table = catalog.table();
    this.statements = new TableStatements(catalog, mapping.upsert());
    this.progress = new ProgressTable(connection, catalog);
    this.publicationSql = statements.createConditionalInsert(progress.createAdvanceStatement());
  }

  /** Creates the progress table, and has the server plan a publication. */
  static void checkTable(Connection connection, TableMapping mapping) throws SQLException {
    var writer = new TableWriter(connection, mapping);
    writer.progress.createIfAbsent();
    String sql = writer.statements.createBulkInsert(writer.progress.createAdvanceStatement());
    Database.executeSql(connection, "EXPLAIN " + sql, 0L, writer.writerId, 0L, "[]");
  }

  static TableWriter claimShard(
      Database database,
      TableMapping mapping,
      ConnectorContext context,
      int shard,
      ShardClaim claim)
      throws IOException {
    try {
      Connection connection = database.openConnection();
      try {
        var writer = new TableWriter(connection, mapping);
        writer.publishedSequence =
            writer.progress.claimShard(context, shard, claim, writer.writerId);
        return writer;
      } catch (SQLException | IOException | RuntimeException exception) {
        connection.close();
        throw exception;
      }
    } catch (SQLException exception) {
      throw Database.translateError(mapping.table(), exception);
    }
  }

  static void checkVersion(String subject, int version) {
    if (version != FORMAT_VERSION) {
      throw new IllegalStateException(
          subject + " has formatVersion=" + version + ", and not " + FORMAT_VERSION);
    }
  }

  @Override
  public long getPublishedSequence() {
    return publishedSequence;
  }

  @Override
  public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
    long baseSequence = lastSequence - chunks.size();
    try {
      int start = 0;
      long byteCount = 0;
      for (int end = 1; end <= chunks.size(); end++) {
        byteCount += chunks.get(end - 1).length;
        if (end == chunks.size() || byteCount + chunks.get(end).length > MAX_TRANSACTION_BYTES) {
          publishRows(
              createArray(chunks.subList(start, end)), baseSequence + start, baseSequence + end);
          start = end;
          byteCount = 0;
        }
      }
    } catch (SQLException exception) {
      if (Database.isRowRefusal(exception)) {
        throw new RecordRefusedException(Database.describeError(table, exception), exception);
      }
      throw Database.translateError(table, exception);
    }
  }

  @Override
  public void publishAcceptedRecords(byte[] chunk, long sequence, RecordDiverter diverter)
      throws IOException {
    try {
      connection.setAutoCommit(false);
      Database.executeSql(connection, START_SEARCH);
      publishRows("[]", sequence - 1, sequence);
      var refused = new ArrayList<RefusedRecord>();
      insertAcceptedRows(RowEncoder.splitArray(createArray(List.of(chunk))), refused);
      if (!refused.isEmpty()) {
        diverter.divertRecords(refused);
      }
      connection.commit();
      connection.setAutoCommit(true);
    } catch (SQLException exception) {
      throw Database.translateError(table, exception);
    }
  }

  @Override
  public void close() {
    try {
      connection.close();
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }

  private void publishRows(String jsonArray, long previousSequence, long lastSequence)
      throws SQLException, IOException {
    if (Database.executeSql(
            connection, publicationSql, lastSequence, writerId, previousSequence, jsonArray)
        .isEmpty()) {
      throw new IOException(
          "the progress of table=%s is no longer this writer's sequence=%d"
              .formatted(table, previousSequence));
    }
  }

  /** Bisects {@code rows} in their order, and adds those that fail alone to {@code refused}. */
  private void insertAcceptedRows(List<String> rows, List<RefusedRecord> refused)
      throws SQLException {
    Savepoint savepoint = connection.setSavepoint();
    try {
      Database.executeSql(
          connection,
          statements.createConditionalInsert("SELECT"),
          "[" + String.join(",", rows) + "]");
    } catch (SQLException exception) {
      if (!Database.isRowRefusal(exception)) {
        throw exception;
      }
      connection.rollback(savepoint);
      if (rows.size() == 1) {
        refused.add(new RefusedRecord(rows.getFirst(), Database.describeError(table, exception)));
      } else {
        insertAcceptedRows(rows.subList(0, rows.size() / 2), refused);
        insertAcceptedRows(rows.subList(rows.size() / 2, rows.size()), refused);
      }
    }
    connection.releaseSavepoint(savepoint);
  }

  private static String createArray(List<byte[]> chunks) {
    var json = new ByteWriter(1 + chunks.stream().mapToInt(chunk -> chunk.length).sum());
    json.writeByte('[');
    for (byte[] chunk : chunks) {
      checkVersion("staged output", chunk[0]);
      json.writeBytes(chunk, 1, chunk.length - 1);
    }
    json.getArray()[json.getPosition() - 1] = ']';
    return new String(json.getArray(), 0, json.getPosition(), StandardCharsets.UTF_8);
  }
}
