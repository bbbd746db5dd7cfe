package io.weir.connector.postgres;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.RecordDiverter;
import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkWriter;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Publishes one shard's chunks. Opening claims the shard's progress row with a new writer id. Each
 * transaction advances that row and inserts only if the id and the preceding sequence are still
 * there, and the table still has the description that the statements were built for. It is normally
 * one request, so a paused worker holds no lock and a delayed request has no effect.
 */
final class TableWriter implements SinkWriter {
  /** The version of staged chunks and of progress rows. */
  static final byte FORMAT_VERSION = 1;

  /** The time for repeated updates of one row in one transaction is quadratic in their count. */
  private static final int MAX_TRANSACTION_BYTES = 512 * 1024;

  /** A request's rows are held as objects, as one string and as the driver's bytes. */
  private static final int HEAP_BYTES_PER_REQUEST_BYTE = 8;

  private static final int MIN_REQUEST_BYTES = 16 * 1024;

  /**
   * Aborts the transaction, by reading an undefined setting, if the table's types differ from those
   * in a description. It follows the inserts, since none of their locks excludes ALTER TYPE.
   */
  private static final String CHECK_TYPES =
      """
      SELECT current_setting('weir.composite_type_was_altered')
      WHERE (%s)::jsonb -> 'types' <> ?::jsonb -> 'types'"""
          .formatted(TableCatalog.DESCRIBE_TABLE);

  private final Session session;
  private final TableMapping mapping;
  private final StatementLimit limit;
  private final ProgressTable progress;
  private final long maxRequestBytes;
  private final UUID writerId = UUID.randomUUID();
  private String description;
  private TableCatalog catalog;
  private RowConverter converter;
  private long publishedSequence;

  /** The rows of the whole chunks after {@code previousSequence}, up to {@code lastSequence}. */
  private record Transaction(Iterable<StagedRow> rows, long previousSequence, long lastSequence) {}

  private TableWriter(Session session, TableMapping mapping, StatementLimit limit, long memoryBytes)
      throws SQLException {
    maxRequestBytes = Math.max(MIN_REQUEST_BYTES, memoryBytes / HEAP_BYTES_PER_REQUEST_BYTE);
    this.session = session;
    this.mapping = mapping;
    this.limit = limit;
    description = TableCatalog.fetchDescription(session, mapping.table());
    catalog = TableCatalog.parseDescription(description);
    progress = new ProgressTable(session, catalog);
    converter = new RowConverter(catalog);
    TableCheck.checkIntervalUnits(session, catalog, mapping);
  }

  static TableWriter claimShard(
      Database database,
      TableMapping mapping,
      StatementLimit limit,
      ConnectorContext context,
      int shard,
      ShardClaim claim)
      throws IOException {
    try {
      Session session = database.openSession();
      try {
        var writer = new TableWriter(session, mapping, limit, context.memoryBytes());
        writer.publishedSequence =
            writer.progress.claimShard(context, shard, claim, writer.writerId);
        return writer;
      } catch (SQLException | IOException | RuntimeException exception) {
        session.close();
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
    long previousSequence = lastSequence - chunks.size();
    long sequence = previousSequence;
    var rows = new ArrayList<StagedRow>();
    long byteCount = 0;
    try {
      for (byte[] chunk : chunks) {
        boolean oversized = chunk.length > maxRequestBytes;
        var chunkRows = new ArrayList<StagedRow>();
        if (!oversized) {
          new ChunkRows(chunk).forEachRemaining(chunkRows::add);
        }
        if (!rows.isEmpty()
            && (byteCount + chunk.length > Math.min(MAX_TRANSACTION_BYTES, maxRequestBytes)
                || rows.size() + chunkRows.size() > limit.getRowCount()
                || !chunkRows.getLast().hasColumnsOf(rows.getFirst()))) {
          publishRows(new Transaction(rows, previousSequence, sequence), null);
          previousSequence = sequence;
          rows = new ArrayList<>();
          byteCount = 0;
        }
        sequence++;
        if (oversized) {
          publishRows(
              new Transaction(() -> new ChunkRows(chunk), previousSequence, sequence), null);
          previousSequence = sequence;
        } else {
          rows.addAll(chunkRows);
          byteCount += chunk.length;
        }
      }
      if (!rows.isEmpty()) {
        publishRows(new Transaction(rows, previousSequence, sequence), null);
      }
    } catch (SQLException exception) {
      if (Database.isRowRefusal(exception)) {
        throw new RecordRefusedException(
            Database.describeError(catalog.table(), exception), exception);
      }
      throw Database.translateError(catalog.table(), exception);
    }
  }

  @Override
  public void publishAcceptedRecords(byte[] chunk, long sequence, RecordDiverter diverter)
      throws IOException {
    try {
      publishRows(new Transaction(() -> new ChunkRows(chunk), sequence - 1, sequence), diverter);
    } catch (SQLException exception) {
      throw Database.translateError(catalog.table(), exception);
    }
  }

  @Override
  public void close() {
    try {
      session.close();
    } catch (SQLException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** Repeats a transaction that has failed because the table was altered. */
  private void publishRows(Transaction transaction, @Nullable RecordDiverter diverter)
      throws SQLException, IOException {
    while (true) {
      try {
        if (attemptTransaction(transaction, diverter)) {
          return;
        }
      } catch (SQLException exception) {
        if (Database.isTransient(exception)) {
          throw exception;
        }
        if (!refreshCatalog()) {
          throw classifyError(exception, transaction.rows());
        }
        continue;
      }
      if (!refreshCatalog()) {
        throw new IOException(
            "the progress of table=%s is no longer this writer's sequence=%d"
                .formatted(catalog.table(), transaction.previousSequence()));
      }
    }
  }

  /** Returns true if the table's description has changed. */
  private boolean refreshCatalog() throws SQLException {
    String current = TableCatalog.fetchDescription(session, catalog.table());
    if (current.equals(description)) {
      return false;
    }
    TableCatalog altered = TableCatalog.parseDescription(current);
    TableCheck.checkIntervalUnits(session, altered, mapping);
    catalog = altered;
    converter = new RowConverter(altered);
    description = current;
    return true;
  }

  /** Returns false, and changes nothing, if the progress or the table is not as expected. */
  private boolean attemptTransaction(Transaction transaction, @Nullable RecordDiverter diverter)
      throws SQLException, IOException {
    // The lock precedes the snapshot, in which the description is compared.
    String lock =
        catalog.lockable()
            ? "LOCK TABLE ONLY %s IN ROW EXCLUSIVE MODE; ".formatted(catalog.table())
            : "";
    String advance = progress.createAdvanceStatement("(" + TableCatalog.DESCRIBE_TABLE + ") = ?");
    List<Object> parameters =
        List.of(
            transaction.lastSequence(),
            writerId,
            transaction.previousSequence(),
            catalog.table(),
            description);
    RowBatches batches = splitRows(transaction.rows());
    List<StagedRow> firstBatch = batches.takeBatch();
    long startNanos = System.nanoTime();
    boolean advanced;
    try {
      if (!batches.hasNext() && diverter == null && session.sendsOneRequest()) {
        String sql = lock + createInsert(firstBatch, advance);
        var requestParameters = new ArrayList<>(parameters);
        requestParameters.add(createArray(firstBatch));
        if (catalog.hasCompositeType()) {
          sql += "; " + CHECK_TYPES;
          requestParameters.addAll(List.of(catalog.table(), description));
        }
        advanced = !session.executeTransaction(sql, requestParameters.toArray()).isEmpty();
      } else {
        advanced = insertBatches(lock + advance, parameters, firstBatch, batches, diverter);
      }
    } catch (SQLException exception) {
      if (Database.isPossibleTimeout(exception)) {
        limit.recordTimeout(batches.getLargestRowCount());
      }
      throw exception;
    }
    if (advanced) {
      limit.recordCommit(
          (System.nanoTime() - startNanos) / 1e6 / batches.getTakenRowCount(),
          session.getStatementTimeoutMillis());
    }
    return advanced;
  }

  /** Runs one transaction with a request for each batch, if {@code condition} returns a row. */
  private boolean insertBatches(
      String condition,
      List<Object> parameters,
      List<StagedRow> firstBatch,
      RowBatches laterBatches,
      @Nullable RecordDiverter diverter)
      throws SQLException, IOException {
    try {
      if (session
          .beginTransaction("SET CONSTRAINTS ALL IMMEDIATE; " + condition, parameters.toArray())
          .isEmpty()) {
        session.executeSql("ROLLBACK");
        return false;
      }
      var refused = new ArrayList<RefusedRecord>();
      for (var batch = firstBatch; !batch.isEmpty(); batch = laterBatches.takeBatch()) {
        if (diverter == null) {
          insertRows(batch);
        } else {
          insertAcceptedRows(batch, refused);
        }
      }
      if (catalog.hasCompositeType()) {
        session.executeSql(CHECK_TYPES, catalog.table(), description);
      }
      if (diverter != null && !refused.isEmpty()) {
        diverter.divertRecords(refused);
      }
      session.executeSql("COMMIT");
      return true;
    } catch (SQLException | IOException | RuntimeException exception) {
      session.rollBackAfter(exception);
      throw exception;
    }
  }

  /** Bisects {@code rows} in their order, and adds those that fail alone to {@code refused}. */
  private void insertAcceptedRows(List<StagedRow> rows, List<RefusedRecord> refused)
      throws SQLException {
    session.executeSql("SAVEPOINT weir_rows");
    try {
      insertRows(rows);
    } catch (SQLException exception) {
      if (!Database.isRowRefusal(exception)) {
        if (!Database.isPossibleInputError(exception)) {
          throw exception;
        }
        session.executeSql("ROLLBACK TO weir_rows");
        SQLException classified = classifyError(exception, rows);
        if (!Database.isRowRefusal(classified)) {
          throw classified;
        }
      }
      session.executeSql("ROLLBACK TO weir_rows");
      if (rows.size() == 1) {
        refused.add(
            new RefusedRecord(
                rows.getFirst().json(), Database.describeError(catalog.table(), exception)));
      } else {
        insertAcceptedRows(rows.subList(0, rows.size() / 2), refused);
        insertAcceptedRows(rows.subList(rows.size() / 2, rows.size()), refused);
      }
    }
    session.executeSql("RELEASE weir_rows");
  }

  /** Returns {@code error} as a data error if the conversion of {@code rows} alone repeats it. */
  private SQLException classifyError(SQLException error, Iterable<StagedRow> rows) {
    if (!Database.isPossibleInputError(error)) {
      return error;
    }
    try {
      for (RowBatches batches = splitRows(rows); batches.hasNext(); ) {
        List<StagedRow> batch = batches.takeBatch();
        session.executeSql(
            "SELECT count(converted.*) FROM " + createStatements(batch).createRelation("?"),
            createArray(batch));
      }
      return error;
    } catch (SQLException exception) {
      return Database.isPossibleInputError(exception)
          ? new SQLException(exception.getMessage(), "22P02", exception)
          : exception;
    }
  }

  private RowBatches splitRows(Iterable<StagedRow> rows) {
    return new RowBatches(rows, limit.getRowCount(), maxRequestBytes);
  }

  private void insertRows(List<StagedRow> rows) throws SQLException {
    session.executeSql(createInsert(rows, "SELECT"), createArray(rows));
  }

  private String createArray(List<StagedRow> rows) throws SQLException {
    return converter.createArray(rows, createStatements(rows).columns());
  }

  /** All {@code rows} must have the same columns. */
  private TableStatements createStatements(List<StagedRow> rows) throws SQLException {
    return TableStatements.createStatements(
        catalog, mapping, rows.getFirst().columnNames(), rows.getFirst().getIntegerTypes());
  }

  private String createInsert(List<StagedRow> rows, String condition) throws SQLException {
    return createStatements(rows).createConditionalInsert(condition);
  }
}
