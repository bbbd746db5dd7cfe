package io.weir.testing.server;

import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * A PostgreSQL server on loopback. Needs {@code initdb} and {@code pg_ctl} on PATH, and the JDBC
 * driver. Under root it runs as the user {@code nobody}, because PostgreSQL refuses root.
 */
public final class PostgresServer implements AutoCloseable {
  private static final boolean ROOT = "root".equals(System.getProperty("user.name"));

  private final String initdb = ServerProcess.findProgram("initdb");
  private final String pgCtl = ServerProcess.findProgram("pg_ctl");
  private final int port = TestPorts.reservePorts();
  private final String password = UUID.randomUUID().toString();
  private final ServerProcess process = new ServerProcess("postgres");

  public PostgresServer() throws IOException {
    Files.writeString(process.directory.resolve("password"), password);
    if (ROOT) {
      Files.setOwner(
          process.directory,
          process
              .directory
              .getFileSystem()
              .getUserPrincipalLookupService()
              .lookupPrincipalByName("nobody"));
    }
    runProgram(
        initdb,
        "-D",
        "data",
        "-U",
        "weir",
        "-A",
        "scram-sha-256",
        "--pwfile=password",
        "-E",
        "UTF8",
        "--no-locale",
        "--no-sync");
    startServer();
  }

  public String getUrl() {
    return "jdbc:postgresql://127.0.0.1:" + port + "/postgres?user=weir&password=" + password;
  }

  /**
   * Starts PgBouncer, which must be on PATH, and returns its URL. It runs the transactions of all
   * its clients in one session.
   */
  public String startPooler() throws IOException {
    Files.writeString(
        process.directory.resolve("pgbouncer.ini"),
        """
        [databases]
        postgres = host=127.0.0.1 port=%s user=weir password=%s
        [pgbouncer]
        listen_addr = 127.0.0.1
        listen_port = %s
        unix_socket_dir =
        auth_type = any
        pool_mode = transaction
        default_pool_size = 1
        ignore_startup_parameters = extra_float_digits
        """
            .formatted(port, password, port + 1));
    process.startProcess(createCommand(ServerProcess.findProgram("pgbouncer"), "pgbouncer.ini"));
    String url = "jdbc:postgresql://127.0.0.1:" + (port + 1) + "/postgres?user=weir";
    process.waitUntil(
        () -> {
          DriverManager.getConnection(url).close();
          return true;
        });
    return url;
  }

  /** Runs {@code sql} and returns the first column of its rows, if it has any. */
  public List<String> executeSql(String sql) throws SQLException {
    try (var connection = DriverManager.getConnection(getUrl());
        var statement = connection.createStatement()) {
      var values = new ArrayList<String>();
      if (statement.execute(sql)) {
        try (var rows = statement.getResultSet()) {
          while (rows.next()) {
            values.add(rows.getString(1));
          }
        }
      }
      return values;
    }
  }

  /** Compiles a locale such as {@code de_DE} for the server, and returns its name. */
  public String createLocale(String language) throws IOException {
    assumeTrue(
        "true".equals(System.getenv("CI"))
            || Files.exists(Path.of("/usr/share/i18n/locales", language)),
        "no definition of locale=" + language);
    String name = language + ".UTF-8";
    runProgram(ServerProcess.findProgram("localedef"), "-i", language, "-f", "UTF-8", "./" + name);
    return name;
  }

  /** Stops the server without a shutdown checkpoint, and starts it through crash recovery. */
  public void crashAndRestart() throws IOException {
    stopServer();
    startServer();
  }

  @Override
  public void close() throws IOException {
    try (process) {
      stopServer();
    }
  }

  private void startServer() throws IOException {
    runProgram(
        "env",
        "LOCPATH=" + process.directory,
        pgCtl,
        "start",
        "-w",
        "-D",
        "data",
        "-o",
        "-p " + port + " -c listen_addresses=127.0.0.1 -c unix_socket_directories=");
  }

  private void stopServer() throws IOException {
    runProgram(pgCtl, "stop", "-w", "-D", "data", "-m", "immediate");
  }

  private void runProgram(String... arguments) throws IOException {
    process.runCommand(createCommand(arguments));
  }

  private static List<String> createCommand(String... arguments) {
    var command =
        new ArrayList<String>(
            ROOT
                ? List.of("setpriv", "--reuid=nobody", "--regid=65534", "--clear-groups")
                : List.of());
    command.addAll(List.of(arguments));
    return command;
  }
}
