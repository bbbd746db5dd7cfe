import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.connector.Sink;
import io.weir.api.connector.Source;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.connector.postgres.PostgresSink;
import java.nio.file.Path;

/** Copies the files of one format, or a topic, to one kind of sink. */
public final class CopyJob implements Job {
  /** One of the topics that gridcheck creates. */
  private static final String TOPIC = "alerts";

  record Order(long id, long time, String shop, double amount) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    Path directory = Path.of(parameters.getString("directory"));
    String source = parameters.getString("source");
    String kind = parameters.getString("sink");
    String url = parameters.getString("url");
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    Sink<Order> sink =
        switch (kind) {
          case "append" -> PostgresSink.ofAppend(url, "orders", Order.class, "shop");
          case "upsert" -> PostgresSink.ofUpsert(url, "orders", Order.class, "id");
          case "kafka" ->
              KafkaSink.ofStringKey(
                  kafka, TOPIC, Order::shop, Json.createEncoder(Order.class, JsonNaming.SNAKE_CASE));
          default ->
              FileSink.of(directory.resolve("output"), getFormat(kind)).withShards(4, Order::shop);
        };
    Source<Order> input =
        source.equals("kafka")
            ? new KafkaSource<>(
                    kafka, TOPIC, Order.class, Json.createDecoder(Order.class, JsonNaming.SNAKE_CASE))
                .toBounded()
            : FileSource.readOnce(directory.resolve(source), getFormat(source));
    graph.readFrom("input", input).writeTo("output", sink);
  }

  private static FileFormat<Order> getFormat(String name) {
    return name.equals("jsonl")
        ? FileFormat.ofJsonLines(Order.class, JsonNaming.SNAKE_CASE)
        : FileFormat.ofCsv(Order.class);
  }
}
