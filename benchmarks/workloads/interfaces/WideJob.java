import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import java.nio.file.Path;
import java.time.Duration;

/** An idle job whose task count is its parallelism plus two. */
public final class WideJob implements Job {
  record Item(long key) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    Path directory = Path.of(parameters.getString("directory"));
    FileFormat<Item> format = FileFormat.ofCsv(Item.class);
    // Keeps the markers of thousands of tasks from occupying the cores that the clients need.
    graph.setCheckpointInterval(Duration.ofSeconds(2));
    graph
        .readFrom("input", FileSource.followFiles(directory.resolve("input.csv"), format))
        .keyBy(Long.class, Item::key)
        .process("forward", Item.class, (item, context) -> context.emit(item))
        .writeTo("output", FileSink.of(directory.resolve("output"), format));
  }
}
