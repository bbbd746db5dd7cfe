package io.weir.connector.postgres;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import io.weir.api.io.ByteWriter;
import io.weir.testing.connector.SinkWriters;
import io.weir.testing.server.PostgresServer;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;

/** Gives each test an empty schema, in which the role {@code writer} may create tables. */
@Tag("process")
abstract class TableTest {
  record Reading(String meter, long time, double energy) {}

  static PostgresServer server;

  private final List<SinkWriter> writers = new ArrayList<>();

  @BeforeAll
  static void startServer() throws IOException, SQLException {
    server = new PostgresServer();
    server.executeSql("CREATE ROLE writer");
  }

  @AfterAll
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @BeforeEach
  void createSchema() throws SQLException {
    server.executeSql(
        "DROP SCHEMA public CASCADE; CREATE SCHEMA public; GRANT ALL ON SCHEMA public TO writer");
  }

  @AfterEach
  void closeWriters() {
    writers.forEach(SinkWriter::close);
  }

  static String getWriterUrl() {
    return server.getUrl() + "&options=-c%20role=writer";
  }

  static <T extends Record> Sink<T> createAppendSink(Class<T> type) {
    return PostgresSink.ofAppend(server.getUrl(), "target", type);
  }

  static List<String> readRows() throws SQLException {
    return server.executeSql("SELECT target::text FROM target ORDER BY 1");
  }

  /** The records may have different types, as after an update. */
  @SuppressWarnings("unchecked")
  static byte[] createChunk(Record... records) {
    ChunkBuilder builder = createAppendSink(Reading.class).createChunkBuilder(1);
    for (Record record : records) {
      var encoded = new ByteWriter();
      createAppendSink((Class<Record>) record.getClass())
          .createEncoder()
          .encodeRecord(record, encoded);
      builder.addRecord(encoded.getArray(), 0, encoded.getPosition());
    }
    return builder.finishChunk();
  }

  SinkWriter openWriter(Sink<?> sink) throws IOException {
    writers.add(
        SinkWriters.openWriter(sink, new ConnectorContext("job", "job-1", 1, 1, "sink", 0), 0));
    return writers.getLast();
  }

  /** Publishes {@code records} as the next chunk, with a new writer. */
  void publishRecords(Sink<?> sink, Record... records) throws IOException {
    SinkWriter writer = openWriter(sink);
    writer.publishChunks(List.of(createChunk(records)), writer.getPublishedSequence() + 1);
  }
}
