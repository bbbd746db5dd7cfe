package io.weir.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.DestinationIdentity;
import io.weir.testing.server.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

final class DatabaseIdentityTest extends TableTest {
  private static final String CREATE_TABLE =
      "CREATE TABLE target (meter text, time bigint, energy float8)";

  private String serverId;

  @BeforeEach
  void createTable() throws IOException, SQLException {
    server.executeSql(CREATE_TABLE);
    serverId = fetchIdentity(server.getUrl()).serverId();
  }

  @Test
  void keepsTheServerIdForAnotherRoleAndAddressAndWithoutProgress() throws Exception {
    publishRecords(createAppendSink(Reading.class), new Reading("a", 1, 1));
    assertThat(fetchIdentity(server.getUrl()))
        .isEqualTo(new DestinationIdentity(serverId, List.of("job-1")));
    server.executeSql("DROP TABLE weir_progress");

    assertThat(fetchIdentity(getWriterUrl()).serverId()).isEqualTo(serverId);
    assertThat(fetchIdentity(server.startPooler()).serverId()).isEqualTo(serverId);
  }

  @Test
  void distinguishesServersDatabasesAndSchemas() throws Exception {
    String databaseUrl = copyDatabase("staging");
    server.executeSql("CREATE SCHEMA staging; SET search_path = staging; " + CREATE_TABLE);
    try (var other = new PostgresServer()) {
      other.executeSql(CREATE_TABLE);
      for (String url :
          List.of(other.getUrl(), databaseUrl, server.getUrl() + "&currentSchema=staging")) {
        assertThat(fetchIdentity(url).mayHoldOutputOf("job-1", serverId)).isFalse();
      }
    }
  }

  @Test
  void recognizesOutputThatWasMigratedToAnotherDatabase() throws Exception {
    publishRecords(createAppendSink(Reading.class), new Reading("a", 1, 1));
    closeWriters();

    DestinationIdentity migrated = fetchIdentity(copyDatabase("migrated"));

    assertThat(migrated.mayHoldOutputOf("job-1", serverId)).isTrue();
    assertThat(migrated.mayHoldOutputOf("job-2", serverId)).isFalse();
  }

  @Test
  void reportsNoIdentityWithoutThePrivilege() throws Exception {
    server.executeSql("REVOKE EXECUTE ON FUNCTION pg_control_system FROM PUBLIC");
    try {
      assertThat(fetchIdentity(getWriterUrl())).isEqualTo(DestinationIdentity.UNKNOWN);
    } finally {
      server.executeSql("GRANT EXECUTE ON FUNCTION pg_control_system TO PUBLIC");
    }
  }

  /** Returns the copy's URL. A template must have no other session, such as the pooler's. */
  private static String copyDatabase(String name) throws SQLException {
    server.executeSql(
        "SELECT pg_terminate_backend(pid) FROM pg_stat_activity WHERE datname = 'postgres' AND pid <> pg_backend_pid()");
    server.executeSql("CREATE DATABASE " + name + " TEMPLATE postgres");
    return server.getUrl().replace("/postgres?", "/" + name + "?");
  }

  private static DestinationIdentity fetchIdentity(String url) throws IOException {
    return PostgresSink.ofAppend(url, "target", Reading.class).fetchDestinationIdentity();
  }
}
