package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Job;
import io.weir.api.connector.ServerIdProvider;
import io.weir.api.graph.RegionDeclaration;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.runtime.plan.PhysicalGraph;
import java.io.IOException;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Connectors whose settings come from a map of the job's own still get the stored cluster id. */
final class StoredServerIdTest {
  private static final String INPUT_SERVERS = "127.0.0.1:1";
  private static final String OUTPUT_SERVERS = "127.0.0.1:2";

  record Order(String shop) {}

  @Test
  void passesEachConnectorTheIdOfItsAddress() throws IOException {
    var source =
        new KafkaSource<>(
            KafkaSettings.fromParameters(Map.of("bootstrap-servers", INPUT_SERVERS)),
            "input",
            Order.class,
            Json.createDecoder(Order.class, JsonNaming.SNAKE_CASE));
    var sink =
        KafkaSink.ofStringKey(
            KafkaSettings.fromParameters(Map.of("bootstrap-servers", OUTPUT_SERVERS)),
            "output",
            Order::shop,
            Json.createEncoder(Order.class, JsonNaming.SNAKE_CASE));
    Job job = (graph, _) -> graph.readFrom("input", source).writeTo("output", sink);

    var _ =
        new PhysicalGraph(
            job,
            Map.of(
                ServerIdProvider.PARAMETER_PREFIX + INPUT_SERVERS, "first",
                ServerIdProvider.PARAMETER_PREFIX + OUTPUT_SERVERS, "second"),
            RegionDeclaration.MAIN);

    assertThat(source.fetchServerIds()).isEqualTo(Map.of(INPUT_SERVERS, "first"));
    assertThat(sink.fetchServerIds()).isEqualTo(Map.of(OUTPUT_SERVERS, "second"));
  }
}
