package io.weir.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.Graph;
import io.weir.api.Parameters;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceReader;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.protocol.job.JobSpec;
import io.weir.simulation.ScriptedLog.Item;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;

/** A reader of the main region gets its worker's zone, and one of a declared region none. */
@Tag("simulation")
final class ReplicaZoneTest {
  private static final int PARTITION_COUNT = 3;

  private final List<ConnectorContext> contexts = new ArrayList<>();

  @TempDir private Path directory;

  @SeededTest(seedCount = 3)
  void passesTheZoneOfEachTask(long seed) {
    var queue = new EventQueue(seed);
    var log = new ScriptedLog(queue);
    for (int index = 0; index < PARTITION_COUNT; index++) {
      log.addPartition();
    }
    var cluster = new SimulatedCluster(queue, directory, (_, _, _) -> createJob(log), true);
    queue.runUntil(600, () -> false);
    var spec = new JobSpec("", 0, "job", "", Map.of(), List.of(), PARTITION_COUNT);
    var submission = cluster.callLeader(leader -> leader.submitJob(spec));
    assertThat(
            queue.runUntil(
                60_000, () -> submission.isDone() && contexts.size() == 2 * PARTITION_COUNT))
        .isTrue();

    assertThat(listZones("side")).containsOnly("");
    assertThat(listZones("")).hasSize(PARTITION_COUNT).allMatch(zone -> zone.startsWith("zone-"));
  }

  private List<String> listZones(String declaredRegion) {
    return contexts.stream()
        .filter(context -> context.declaredRegion().equals(declaredRegion))
        .map(ConnectorContext::replicaZone)
        .toList();
  }

  private CheckedJob createJob(ScriptedLog log) {
    var source =
        new Source<Item>() {
          @Override
          public Class<Item> getRecordType() {
            return Item.class;
          }

          @Override
          public int fetchPartitionCount() {
            return PARTITION_COUNT;
          }

          @Override
          public SourceReader<Item> createReader(ConnectorContext context, Runnable wakeUp) {
            contexts.add(context);
            return log.createReader(context, wakeUp);
          }
        };
    return new CheckedJob() {
      @Override
      public void buildGraph(Graph graph, Parameters parameters) {
        var items = graph.readFrom("input", source);
        for (String id : List.of("all", "side")) {
          items.writeTo(id, FileSink.of(directory.resolve(id), FileFormat.ofCsv(Item.class)));
        }
        graph.addRegion("side", "side");
      }
    };
  }
}
