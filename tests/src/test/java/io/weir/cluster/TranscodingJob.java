package io.weir.cluster;

import com.google.protobuf.Field;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.format.avro.Avro;
import io.weir.format.protobuf.Protobuf;
import io.weir.format.registry.SchemaRegistry;
import java.nio.charset.StandardCharsets;

/** Copies Avro to Protobuf, and that to Avro again. Protobuf's own {@link Field} is the message. */
public final class TranscodingJob implements Job {
  record Count(String name, int number) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    SchemaRegistry registry = SchemaRegistry.fromParameters(parameters.asMap());
    JsonNaming naming = JsonNaming.SNAKE_CASE;
    SourceStream<Count> input =
        graph.readFrom(
            "input",
            new KafkaSource<>(
                kafka,
                "avro-input",
                Count.class,
                Avro.createDecoder(registry, Count.class, naming)));
    input.writeTo(
        "protobuf-sink",
        KafkaSink.ofStringKey(
            kafka,
            "protobuf",
            Count::name,
            Protobuf.<Field, Count>createEncoder(
                registry,
                "protobuf-value",
                Field.getDefaultInstance(),
                count ->
                    Field.newBuilder().setName(count.name()).setNumber(count.number()).build())));
    input
        .getRejects()
        .writeTo(
            "rejects",
            KafkaSink.ofStringKey(
                kafka,
                "avro-rejects",
                _ -> null,
                (reject, output) ->
                    output.writeBytes(reject.detail().getBytes(StandardCharsets.UTF_8))));
    graph
        .readFrom(
            "protobuf-source",
            new KafkaSource<>(
                kafka,
                "protobuf",
                Count.class,
                Protobuf.createDecoder(
                    registry,
                    Field.getDefaultInstance(),
                    field -> new Count(field.getName(), field.getNumber()))))
        .writeTo(
            "output",
            KafkaSink.<Count, String>ofEncodedKey(
                kafka,
                "avro-output",
                Count::name,
                Avro.createEncoder(registry, "avro-output-key", String.class, naming),
                Avro.createEncoder(registry, "avro-output-value", Count.class, naming)));
  }
}
