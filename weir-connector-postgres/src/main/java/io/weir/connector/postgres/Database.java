package io.weir.connector.postgres;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import io.weir.api.io.ContextClassLoader;
import java.io.IOException;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Properties;
import java.util.regex.Pattern;
import org.postgresql.Driver;
import org.postgresql.util.PSQLException;
import org.postgresql.util.ServerErrorMessage;

/** Connects to one database. Messages never quote the URL, which may hold a password. */
final class Database {
  /**
   * SQLSTATEs that may pass: connection, transaction state (a read-only standby), rollback,
   * resources, an object in use, lock timeout, shutdown and system errors.
   */
  private static final Pattern TRANSIENT_STATES =
      Pattern.compile("(08|25|40|53|57|58)...|55006|55P03|.?");

  /**
   * SQLSTATEs that a row's values cause: triggered action, case, cardinality, data, integrity,
   * triggered change, routine, check option, program limit and PL/pgSQL errors, and the classes
   * that are left to applications.
   */
  private static final Pattern ROW_STATES =
      Pattern.compile("(09|2[0-37F]|3[89]|44|54|(?!F0|HV|XX)[89A-Z].)...");

  /**
   * The server's functions that report a row-level security policy and a trigger's RAISE. Their
   * SQLSTATE may be that of an error which all rows have, such as a revoked privilege.
   */
  private static final Pattern ROW_ROUTINES =
      Pattern.compile("ExecWithCheckOptions|exec_stmt_raise");

  /**
   * These override the URL's. Behind a transaction pooler, a statement's name can refer to that of
   * another client, and the driver's savepoints would let a failed transaction commit.
   */
  private static final String REQUIRED_PARAMETERS = "prepareThreshold=0&autosave=never";

  private final String url;

  Database(String url) {
    if (!url.startsWith("jdbc:postgresql://")) {
      throw new IllegalArgumentException(
          "the URL must have the form jdbc:postgresql://HOST:PORT/DATABASE?user=NAME&password=VALUE");
    }
    this.url = url + (url.contains("?") ? "&" : "?") + REQUIRED_PARAMETERS;
  }

  Session openSession() throws SQLException {
    // The URL's parameters override these.
    var defaults = new Properties();
    defaults.setProperty("ApplicationName", "weir");
    defaults.setProperty("socketTimeout", "60");
    defaults.setProperty("tcpKeepAlive", "true");
    if (Driver.parseURL(url, defaults) == null) {
      throw new IllegalArgumentException("the PostgreSQL URL is malformed");
    }
    Connection connection;
    try (var _ = new ContextClassLoader(Driver.class)) {
      connection = requireNonNull(new Driver().connect(url, defaults));
    } catch (SQLException exception) {
      // ALLOW_CONNECTIONS false has the SQLSTATE of permanent errors in statements.
      throw getState(exception).equals("55000")
          ? new SQLException(exception.getMessage(), "08004", exception)
          : exception;
    }
    try {
      return new Session(connection);
    } catch (SQLException | RuntimeException exception) {
      connection.close();
      throw exception;
    }
  }

  /** Returns the exception that makes the runtime retry, or throws one that fails the job. */
  static IOException translateError(String table, SQLException exception) {
    if (!isTransient(exception)) {
      throw new IllegalStateException(describeError(table, exception), exception);
    }
    return new IOException(describeError(table, exception), exception);
  }

  static boolean isTransient(SQLException exception) {
    return TRANSIENT_STATES.matcher(getState(exception)).matches();
  }

  /** Returns true if the server, a pooler or the socket may have ended a statement for its time. */
  static boolean isPossibleTimeout(SQLException exception) {
    return getState(exception).matches("08...|57014|25P04");
  }

  static boolean isLockTimeout(SQLException exception) {
    return getState(exception).equals("55P03");
  }

  /**
   * Returns true for a syntax error or an internal error. The input functions of some types, such
   * as {@code tsvector} and {@code hstore}, report an invalid value as one.
   */
  static boolean isPossibleInputError(SQLException exception) {
    return getState(exception).matches("42601|XX000");
  }

  static boolean isRowRefusal(SQLException exception) {
    ServerErrorMessage message =
        exception instanceof PSQLException server ? server.getServerErrorMessage() : null;
    String routine = message == null ? "" : requireNonNullElse(message.getRoutine(), "");
    return ROW_STATES.matcher(getState(exception)).matches()
        || (ROW_ROUTINES.matcher(routine).matches() && !isTransient(exception));
  }

  static String getState(SQLException exception) {
    return requireNonNullElse(exception.getSQLState(), "");
  }

  static String describeError(String table, SQLException exception) {
    return "cannot write to table=%s: %s (SQLSTATE %s)"
        .formatted(table, exception.getMessage(), exception.getSQLState());
  }
}
