package io.weir.connector.postgres;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import io.weir.testing.connector.SinkWriters;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Shards write disjoint rows, so no default isolation level may abort their transactions. */
final class IsolationLevelTest extends TableTest {
  private static final int SHARD_COUNT = 4;
  private static final int CHUNK_COUNT = 5;

  @ParameterizedTest
  @ValueSource(strings = {"serializable", "repeatable%5C%20read"})
  void publishesOverlappingTransactionsOfAllShards(String level) throws Exception {
    server.executeSql(
        """
        CREATE TABLE target (meter text, time bigint, energy float8,
          delay text DEFAULT pg_sleep(0.02)::text)""");
    String url = server.getUrl() + "&options=-c%20default_transaction_isolation=" + level;
    Sink<Reading> sink =
        PostgresSink.ofAppend(url, "target", Reading.class, "meter").withShardCount(SHARD_COUNT);
    var publications = new ArrayList<Callable<Void>>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      SinkWriter writer =
          SinkWriters.openWriter(
              sink, new ConnectorContext("job", "job-1", 1, 1, "sink", 0), shard);
      byte[] chunk = createChunk(new Reading("meter-" + shard, 0, 0));
      publications.add(() -> publishRepeatedly(writer, chunk));
    }
    // With statistics, the server reads all of the small progress table for each shard.
    server.executeSql("ANALYZE weir_progress");

    try (var executor = Executors.newFixedThreadPool(SHARD_COUNT)) {
      for (Future<Void> result : executor.invokeAll(publications)) {
        result.get();
      }
    }
    assertThat(readRows()).hasSize(SHARD_COUNT * CHUNK_COUNT);
  }

  private static Void publishRepeatedly(SinkWriter writer, byte[] chunk) throws IOException {
    try (writer) {
      for (int sequence = 1; sequence <= CHUNK_COUNT; sequence++) {
        writer.publishChunks(List.of(chunk), sequence);
      }
      return null;
    }
  }
}
