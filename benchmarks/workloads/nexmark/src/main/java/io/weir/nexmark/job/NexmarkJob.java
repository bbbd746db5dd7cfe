package io.weir.nexmark.job;

import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.connector.Sink;
import io.weir.api.connector.Source;
import io.weir.api.io.Encoder;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import io.weir.nexmark.model.Event;
import io.weir.nexmark.model.Metering;
import io.weir.nexmark.model.Query;
import io.weir.nexmark.model.Result;
import io.weir.nexmark.model.Topics;
import java.nio.file.Path;
import java.util.Locale;

/**
 * Runs {@code query} to the end of its input. With {@code io=generator} it generates {@code events}
 * events and writes a digest to {@code output-directory}; with {@code io=kafka} it uses {@link
 * Topics}.
 */
public final class NexmarkJob implements Job {
  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    Query query = Query.valueOf(parameters.getString("query").toUpperCase(Locale.ROOT));
    boolean usesKafka = parameters.getChoice("io", "generator", "kafka").equals("kafka");
    Source<Event> source =
        usesKafka
            ? createKafkaSource(parameters)
            : new GeneratorSource(parameters.getLong("events", 10_000_000, 1));
    Sink<Result> sink =
        usesKafka
            ? createKafkaSink(parameters, query)
            : new DigestSink(
                Path.of(parameters.getString("output-directory")),
                query == Query.EARLY || query == Query.FINAL);
    DataStream<Event> events =
        graph.readFrom(
            "events",
            source,
            EventTime.<Event>withBoundedDisorder(
                    query.isStandard()
                        ? Event::getTimestamp
                        : event -> Metering.computeEventTime(query, event),
                    Metering.getLateness(query))
                .withFixedPartitions());
    new Queries(events).addQuery(query).writeTo("results", sink);
  }

  private static Source<Event> createKafkaSource(Parameters parameters) {
    return new KafkaSource<>(
            KafkaSettings.fromParameters(parameters.asMap()),
            Topics.EVENTS,
            Event.class,
            Json.createDecoder(Event.class, JsonNaming.SNAKE_CASE))
        .toBounded();
  }

  @SuppressWarnings("unchecked")
  private static Sink<Result> createKafkaSink(Parameters parameters, Query query) {
    return KafkaSink.ofBytesKey(
        KafkaSettings.fromParameters(parameters.asMap()),
        parameters.getString("output-topic"),
        Topics::encodeKey,
        (Encoder<Result>)
            (Encoder<?>) Json.createEncoder(query.getResultType(), JsonNaming.SNAKE_CASE));
  }
}
