package io.weir.connector.postgres;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;
import java.util.Set;
import org.postgresql.Driver;
import org.postgresql.PGConnection;

/** Connects to one database. Messages never quote the URL, which may hold a password. */
final class Database {
  /**
   * SQLSTATE classes that may pass: connection, transaction state (a read-only standby), rollback,
   * resources, lock timeout, shutdown and system errors.
   */
  private static final Set<String> TRANSIENT_CLASSES =
      Set.of("08", "25", "40", "53", "55", "57", "58");

  /**
   * SQLSTATE classes that a row's values cause: triggered action, data, integrity, triggered
   * change, check option, program limit and PL/pgSQL errors.
   */
  private static final Set<String> ROW_CLASSES = Set.of("09", "22", "23", "27", "44", "54", "P0");

  private final String url;

  Database(String url) {
    if (!url.startsWith("jdbc:postgresql://")) {
      throw new IllegalArgumentException(
          "the URL must have the form jdbc:postgresql://HOST:PORT/DATABASE?user=NAME&password=VALUE");
    }
    this.url = url;
  }

  Connection openConnection() throws SQLException {
    // The URL's parameters override these.
    var defaults = new Properties();
    defaults.setProperty("ApplicationName", "weir");
    defaults.setProperty("prepareThreshold", "0");
    defaults.setProperty("socketTimeout", "60");
    defaults.setProperty("tcpKeepAlive", "true");
    if (Driver.parseURL(url, defaults) == null) {
      throw new IllegalArgumentException("the PostgreSQL URL is malformed");
    }
    Connection connection = requireNonNull(new Driver().connect(url, defaults));
    // Behind a transaction pooler, a statement's name can refer to that of another client.
    connection.unwrap(PGConnection.class).setPrepareThreshold(0);
    return connection;
  }

  /** Runs {@code sql}, and returns the rows of its first statement as text. */
  static List<List<String>> executeSql(Connection connection, String sql, Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql)) {
      for (int index = 0; index < parameters.length; index++) {
        statement.setObject(index + 1, parameters[index]);
      }
      var rows = new ArrayList<List<String>>();
      if (statement.execute()) {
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

  /** Returns the exception that makes the runtime retry, or throws one that fails the job. */
  static IOException translateError(String table, SQLException exception) {
    String state = exception.getSQLState();
    if (state != null
        && state.length() >= 2
        && !TRANSIENT_CLASSES.contains(state.substring(0, 2))) {
      throw new IllegalStateException(describeError(table, exception), exception);
    }
    return new IOException(describeError(table, exception), exception);
  }

  static boolean isRowRefusal(SQLException exception) {
    String state = exception.getSQLState();
    return state != null && ROW_CLASSES.stream().anyMatch(state::startsWith);
  }

  static String describeError(String table, SQLException exception) {
    return "cannot write to table=%s: %s (SQLSTATE %s)"
        .formatted(table, exception.getMessage(), exception.getSQLState());
  }
}
