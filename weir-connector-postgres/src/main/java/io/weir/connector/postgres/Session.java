package io.weir.connector.postgres;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;
import org.postgresql.jdbc.PreferQueryMode;

/** One connection. Its settings are local to each transaction, so it works behind a pooler. */
final class Session implements AutoCloseable {
  /**
   * The driver's time zone is that of the worker. The idle timeout releases the locks of a paused
   * worker. A backend that waits for a lock does not notice a closed socket, so the lock timeout
   * must expire before the socket's. A large catalog would have its query compiled each time.
   */
  private static final String BEGIN =
      """
      BEGIN; SET LOCAL TimeZone = 'UTC'; SET LOCAL idle_in_transaction_session_timeout = '30s';
      SET LOCAL lock_timeout = %s; SET LOCAL jit = off;
      """;

  /**
   * In a serializable transaction, a sequential scan of the small progress table reads the rows of
   * all shards, so the server would abort one of any two shards that overlap.
   */
  private static final String AVOID_TABLE_SCANS = "SET LOCAL enable_seqscan = off; ";

  private static final String READ_SETTINGS =
      """
      SELECT (1000 * extract(epoch FROM current_setting('lock_timeout')::interval))::integer,
        (1000 * extract(epoch FROM current_setting('statement_timeout')::interval))::integer,
        current_setting('transaction_read_only'), current_setting('transaction_isolation')""";

  private final Connection connection;
  private final String beginSql;
  private final int statementTimeoutMillis;

  Session(Connection connection) throws SQLException {
    this.connection = connection;
    List<String> settings = executeSql(READ_SETTINGS).getFirst();
    if (settings.get(2).equals("on")) {
      // A standby's progress may be behind, which would look like lost output.
      throw new SQLException("the server is a standby or is read-only", "25006");
    }
    int socketTimeoutMillis = connection.getNetworkTimeout();
    beginSql =
        BEGIN.formatted(selectTimeout(settings.get(0), socketTimeoutMillis / 2))
            + (settings.get(3).equals("serializable") ? AVOID_TABLE_SCANS : "");
    statementTimeoutMillis = selectTimeout(settings.get(1), socketTimeoutMillis);
  }

  /** Returns the lower of the server's statement timeout and the socket's. */
  int getStatementTimeoutMillis() {
    return statementTimeoutMillis;
  }

  /** Returns false if the driver sends each statement of a string as a request of its own. */
  boolean sendsOneRequest() throws SQLException {
    return connection.unwrap(PGConnection.class).getPreferQueryMode() != PreferQueryMode.SIMPLE;
  }

  /** Runs {@code sql} in a transaction of its own, like {@link #executeSql}. */
  List<List<String>> executeTransaction(String sql, Object... parameters) throws SQLException {
    try {
      return beginTransaction(sql + "; COMMIT", parameters);
    } catch (SQLException exception) {
      rollBackAfter(exception);
      throw exception;
    }
  }

  /** Starts a transaction with {@code sql}, like {@link #executeSql}, and leaves it open. */
  List<List<String>> beginTransaction(String sql, Object... parameters) throws SQLException {
    return executeSql(beginSql + sql, parameters);
  }

  void rollBackAfter(Exception cause) {
    try {
      executeSql("ROLLBACK");
    } catch (SQLException exception) {
      cause.addSuppressed(exception);
    }
  }

  /** Runs the statements {@code sql}, and returns the rows of the first query as text. */
  List<List<String>> executeSql(String sql, Object... parameters) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      boolean hasRows = statement.execute();
      while (!hasRows && statement.getUpdateCount() >= 0) {
        hasRows = statement.getMoreResults();
      }
      var rows = new ArrayList<List<String>>();
      if (hasRows) {
        try (var results = statement.getResultSet()) {
          while (results.next()) {
            rows.add(new ArrayList<>());
            for (int index = 1; index <= results.getMetaData().getColumnCount(); index++) {
              rows.getLast().add(results.getString(index));
            }
          }
        }
      }
      return rows;
    }
  }

  @Override
  public void close() throws SQLException {
    connection.close();
  }

  /** Returns the lower of two timeouts, each of which is disabled by 0. */
  private static int selectTimeout(String serverSetting, int clientMillis) {
    int serverMillis = Integer.parseInt(serverSetting);
    return Math.min(
        serverMillis == 0 ? Integer.MAX_VALUE : serverMillis,
        clientMillis == 0 ? Integer.MAX_VALUE : clientMillis);
  }
}
