package io.weir.connector.postgres;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.UUID;

/**
 * The table {@code weir_progress}, with one row for each shard. The last row of a former owner is
 * kept under the job name {@code NAME@JOB_SEQUENCE}. If a claim has metadata, {@code job_id} is
 * {@code JOB_ID@METADATA}, since only the table's owner could add a column.
 */
final class ProgressTable {
  /** Output is released from the checkpoint after the commit, so the commit must be durable. */
  private static final String REQUIRE_DURABILITY =
      """
      CASE WHEN current_setting('synchronous_commit') = 'off'
        THEN set_config('synchronous_commit', 'on', true) END""";

  private static final String CREATE_TABLE =
      """
      CREATE TABLE IF NOT EXISTS %s (
        job_name text, sink_id text, table_name text, shard integer,
        format_version integer NOT NULL, job_id text NOT NULL, job_sequence bigint NOT NULL,
        attempt integer NOT NULL, writer_id uuid NOT NULL UNIQUE, sequence bigint NOT NULL,
        PRIMARY KEY (job_name, sink_id, table_name, shard))""";
  private static final String READ_ROW =
      """
      SELECT format_version, job_sequence, attempt, sequence, writer_id, job_id FROM %s
      WHERE (job_name, sink_id, table_name, shard) = (?, ?, ?, ?)""";
  private static final String REPLACE_ROW =
      """
      ON CONFLICT (job_name, sink_id, table_name, shard) DO UPDATE SET
        job_id = excluded.job_id, job_sequence = excluded.job_sequence,
        attempt = excluded.attempt, writer_id = excluded.writer_id, sequence = excluded.sequence""";
  private static final String CLAIM_ROW =
      """
      WITH claimed AS (
        INSERT INTO %1$s AS stored VALUES (?, ?, ?, ?, ?, ?, ?, ?, ?, ?) %2$s
        WHERE stored.writer_id = ? AND stored.sequence = ? RETURNING *),
      retained AS (
        INSERT INTO %1$s
        SELECT job_name || '@' || former.job_sequence, sink_id, table_name, shard,
          former.format_version, former.job_id, former.job_sequence, former.attempt, ?::uuid,
          former.sequence
        FROM %1$s former JOIN claimed USING (job_name, sink_id, table_name, shard)
        WHERE former.job_sequence <> claimed.job_sequence %2$s)
      SELECT %3$s FROM claimed""";

  /**
   * No timeout of the server ends a backend that waits for the rest of a request. A row's {@code
   * xmax} is the transaction that has locked it.
   */
  private static final String TERMINATE_WRITER =
      """
      SELECT pg_terminate_backend(pid) FROM %s progress JOIN pg_stat_activity ON backend_xid = progress.xmax
      WHERE writer_id = ? AND state = 'active' AND wait_event_type = 'Client'""";

  private record Row(SinkProgress progress, UUID writerId) {}

  private final Session session;
  private final String name;
  private final String targetTable;

  ProgressTable(Session session, TableCatalog catalog) {
    this.session = session;
    this.name = catalog.schema() + ".weir_progress";
    this.targetTable = catalog.table();
  }

  void createIfAbsent() throws SQLException {
    // CREATE TABLE IF NOT EXISTS needs the CREATE privilege even if the table exists.
    if (!isPresent()) {
      try {
        session.executeTransaction(CREATE_TABLE.formatted(name));
      } catch (SQLException exception) {
        // IF NOT EXISTS does not cover a concurrent creation.
        if (Database.isTransient(exception) || !isPresent()) {
          throw exception;
        }
      }
    }
  }

  /** Has the server plan a statement that needs the privileges of a claim. */
  void checkPrivileges() throws SQLException {
    session.executeTransaction(
        "EXPLAIN INSERT INTO %1$s TABLE %1$s %2$s".formatted(name, REPLACE_ROW));
  }

  /**
   * Returns a statement whose parameters are the new sequence, the writer id and the expected
   * sequence. Those of {@code condition} follow. It returns a row only if the id and the expected
   * sequence match, and {@code condition} holds.
   */
  String createAdvanceStatement(String condition) {
    return "UPDATE %s SET sequence = ? WHERE writer_id = ? AND sequence = ? AND %s RETURNING %s"
        .formatted(name, condition, REQUIRE_DURABILITY);
  }

  /** Gives the shard's row to {@code writerId}, and returns its sequence. */
  long claimShard(ConnectorContext context, int shard, ShardClaim claim, UUID writerId)
      throws SQLException, IOException {
    Optional<Row> current = readRow(context.jobName(), context, shard);
    // Without the owner's row, a retained row does not show the last output.
    long sequence =
        claim.resolveSequence(
            current.map(Row::progress).orElse(null),
            jobSequence ->
                current.isEmpty()
                    ? null
                    : readRow(context.jobName() + "@" + jobSequence, context, shard)
                        .map(Row::progress)
                        .orElse(null));
    String metadata = claim.createMetadata();
    if (current.isEmpty()) {
      createIfAbsent();
    }
    List<List<String>> claimed;
    try {
      claimed =
          session.executeTransaction(
              CLAIM_ROW.formatted(name, REPLACE_ROW, REQUIRE_DURABILITY),
              context.jobName(),
              context.operatorId(),
              targetTable,
              shard,
              (int) TableWriter.FORMAT_VERSION,
              metadata.isEmpty() ? context.jobId() : context.jobId() + "@" + metadata,
              context.jobSequence(),
              context.attempt(),
              writerId,
              sequence,
              current.map(Row::writerId).orElse(writerId),
              current.map(row -> row.progress().sequence()).orElse(0L),
              UUID.randomUUID());
    } catch (SQLException exception) {
      if (Database.isLockTimeout(exception) && current.isPresent()) {
        terminateWriter(current.get().writerId(), exception);
      }
      throw exception;
    }
    if (claimed.isEmpty()) {
      throw new IOException("another writer has changed the progress of table=" + targetTable);
    }
    return sequence;
  }

  /** Rolls back the transaction of a superseded writer, so that the next claim gets its lock. */
  private void terminateWriter(UUID writerId, SQLException lockTimeout) {
    try {
      session.executeTransaction(TERMINATE_WRITER.formatted(name), writerId);
    } catch (SQLException exception) {
      lockTimeout.addSuppressed(exception);
    }
  }

  private Optional<Row> readRow(String jobName, ConnectorContext context, int shard)
      throws IOException {
    try {
      if (!isPresent()) {
        return Optional.empty();
      }
      String sql = READ_ROW.formatted(name);
      return session
          .executeTransaction(sql, jobName, context.operatorId(), targetTable, shard)
          .stream()
          .findFirst()
          .map(this::parseRow);
    } catch (SQLException exception) {
      throw Database.translateError(targetTable, exception);
    }
  }

  private Row parseRow(List<String> values) {
    TableWriter.checkVersion(name, Integer.parseInt(values.get(0)));
    String[] jobIdParts = values.get(5).split("@", 2);
    return new Row(
        new SinkProgress(
            Long.parseLong(values.get(1)),
            Integer.parseInt(values.get(2)),
            Long.parseLong(values.get(3)),
            jobIdParts.length > 1 ? jobIdParts[1] : ""),
        UUID.fromString(values.get(4)));
  }

  private boolean isPresent() throws SQLException {
    return !session.executeSql("SELECT WHERE to_regclass(?) IS NOT NULL", name).isEmpty();
  }
}
