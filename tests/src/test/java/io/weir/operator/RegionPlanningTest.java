package io.weir.operator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.SourceStream;
import io.weir.api.connector.Sink;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSource;
import io.weir.protocol.job.RegionRole;
import io.weir.runtime.plan.PhysicalGraph;
import io.weir.runtime.plan.SourceRules;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

final class RegionPlanningTest {
  record Item(String key, long time) {}

  private static final KafkaSource<Item> TOPIC =
      new KafkaSource<>(
          KafkaSettings.fromParameters(Map.of("bootstrap-servers", "localhost:1")),
          "items",
          Item.class,
          Json.createDecoder(Item.class, JsonNaming.SNAKE_CASE));

  @Test
  void copiesOnlyTheAncestorsOfEachRegion() {
    List<PhysicalGraph> regions =
        splitJob(
            (graph, _) -> {
              SourceStream<Item> items = graph.readFrom("items", TOPIC, EventTime.ofLogTime());
              items
                  .getRejects()
                  .map(Item.class, _ -> new Item("", 0))
                  .writeTo("rejects", createSink());
              joinItems(items, graph.readFrom("versions", TOPIC, EventTime.ofLogTime()))
                  .writeTo("joined", createSink());
              graph.setCheckpointInterval(Duration.ofSeconds(1));
              graph.addRegion("fast", "rejects").setCheckpointInterval(Duration.ofMillis(5));
            });

    assertThat(
            regions.stream()
                .map(
                    region ->
                        region.getVertices().stream().map(vertex -> vertex.head().name()).toList()))
        .containsExactly(
            List.of("items", "versions", "join", "joined"), List.of("items", "rejects"));
    assertThat(
            regions.stream()
                .map(region -> region.getLogicalGraph().checkpointInterval().toMillis()))
        .containsExactly(1000L, 5L);
  }

  @Test
  void givesACopyWithoutTheJoinTheSameInputRules() {
    PhysicalGraph region =
        splitJob(
                (graph, _) -> {
                  SourceStream<Item> versions =
                      graph.readFrom(
                          "versions",
                          TOPIC.withKeyDecoder(String.class, (_, _, _) -> ""),
                          EventTime.ofLogTime());
                  versions
                      .getRejects()
                      .map(Item.class, _ -> new Item("", 0))
                      .writeTo("rejects", createSink());
                  joinItems(graph.readFrom("items", TOPIC, EventTime.ofLogTime()), versions)
                      .writeTo("joined", createSink());
                  graph.addRegion("fast", "rejects");
                })
            .getLast();

    SourceRules rules = SourceRules.deriveRules(region, region.getVertices().getFirst().head());

    assertThat(rules.holdsJumpRecords()).isTrue();
    assertThat(rules.deletesKeys()).isTrue();
    assertThat(rules.deletionEdges()).isEmpty();
  }

  @Test
  void refusesCopiesThatCouldDiffer() {
    assertRefusal(
        graph -> graph.readFrom("items", TOPIC.toBounded(), EventTime.ofLogTime()),
        "another end of the input",
        "fast",
        "first");
    assertRefusal(
        graph ->
            graph.readFrom(
                "items", TOPIC, EventTime.<Item>ofLogTime().withIdleTimeout(Duration.ofSeconds(1))),
        "idle timeout",
        "fast",
        "first");
    assertRefusal(
        graph ->
            graph
                .readFrom("items", TOPIC, EventTime.ofLogTime())
                .keyBy(String.class, Item::key)
                .process("echo", Item.class, (item, context) -> context.emit(item)),
        "cannot copy operator echo into the regions [main, fast]",
        "fast",
        "first");
  }

  @Test
  void refusesInvalidDeclarations() {
    Function<Graph, DataStream<Item>> source =
        graph -> graph.readFrom("items", TOPIC, EventTime.ofLogTime());
    assertRefusal(source, "the main region has no sink", "fast", "first", "second");
    assertRefusal(source, "is in use", "main", "first");
    assertRefusal(source, "does not match", "a.b", "first");
    assertRefusal(source, "some of the sinks [first, second]", "fast", "items");
    assertRefusal(source, "some of the sinks [first, second]", "fast");
  }

  private static void assertRefusal(
      Function<Graph, DataStream<Item>> input,
      String expectedMessage,
      String regionName,
      String... sinkIds) {
    assertThatIllegalArgumentException()
        .isThrownBy(
            () ->
                splitJob(
                    (graph, _) -> {
                      DataStream<Item> items = input.apply(graph);
                      items.writeTo("first", createSink());
                      items.writeTo("second", createSink());
                      graph.addRegion(regionName, sinkIds);
                    }))
        .withMessageContaining(expectedMessage);
  }

  private static List<PhysicalGraph> splitJob(Job job) {
    return new PhysicalGraph(job, Map.of(), RegionRole.MAIN.name()).listRegionGraphs();
  }

  private static DataStream<Item> joinItems(DataStream<Item> items, DataStream<Item> versions) {
    return items
        .keyBy(String.class, Item::key)
        .joinTemporal(
            "join",
            versions.keyBy(String.class, Item::key),
            Item.class,
            (item, _, output) -> output.emit(item));
  }

  private static Sink<Item> createSink() {
    return FileSink.of(
        Path.of("/unused"), FileFormat.ofJsonLines(Item.class, JsonNaming.SNAKE_CASE));
  }
}
