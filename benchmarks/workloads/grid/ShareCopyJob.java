import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;

/** Reads all readings, and copies share {@code index} of {@code count} to copy.readings. */
public final class ShareCopyJob implements Job {
  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    int index = parameters.getInt("index", 0, 0);
    int count = parameters.getInt("count", 1, 1);
    graph
        .readFrom(
            "readings",
            new KafkaSource<>(
                kafka,
                "readings",
                String.class,
                (array, offset, length) -> new String(array, offset, length, ISO_8859_1)),
            EventTime.<String>ofLogTime()
                .withFixedPartitions()
                .withoutJumpConfirmation()
                .withTombstonesAsHeartbeats())
        .filter(value -> Math.floorMod(value.hashCode(), count) == index)
        .writeTo(
            "copy",
            KafkaSink.<String>ofStringKey(
                kafka,
                "copy.readings",
                value -> Integer.toString(value.hashCode()),
                (value, output) -> output.writeBytes(value.getBytes(ISO_8859_1))));
  }
}
