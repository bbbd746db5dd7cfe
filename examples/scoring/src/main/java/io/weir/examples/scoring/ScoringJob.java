package io.weir.examples.scoring;

import static java.util.Objects.requireNonNull;

import io.weir.api.AsyncOptions;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.function.AsyncFunction;
import io.weir.api.function.RecordContext;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Adds to each reading the score that the HTTP service at {@code service-url} gives it. */
public final class ScoringJob implements Job {
  private static final JsonNaming NAMING = JsonNaming.SNAKE_CASE;

  /** A value of the topic {@code readings}. */
  public record Reading(String meterId, long watts) {}

  /** A value of the output topic. {@code score} is null if the service refuses the reading. */
  public record Score(String meterId, long watts, @Nullable Long score) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    var client = new ScoringClient(URI.create(parameters.getString("service-url")));
    var options = AsyncOptions.of(parameters.getInt("concurrency", 32, 1), Duration.ofSeconds(2));
    graph
        .readFrom(
            "readings",
            new KafkaSource<>(
                kafka, "readings", Reading.class, Json.createDecoder(Reading.class, NAMING)))
        .keyBy(String.class, Reading::meterId)
        .mapAsync("score", Score.class, client, options)
        .writeTo(
            "scores",
            KafkaSink.ofStringKey(
                kafka, "scores", Score::meterId, Json.createEncoder(Score.class, NAMING)));
  }

  private static final class ScoringClient implements AsyncFunction<Reading, Score> {
    private final URI serviceUrl;
    private @Nullable HttpClient client;

    ScoringClient(URI serviceUrl) {
      this.serviceUrl = serviceUrl;
    }

    @Override
    public void open() {
      client = HttpClient.newHttpClient();
    }

    @Override
    public CompletableFuture<Score> startCall(Reading reading, RecordContext context) {
      var request = HttpRequest.newBuilder(serviceUrl.resolve("score?watts=" + reading.watts()));
      return requireNonNull(client)
          .sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
          .thenApply(
              response -> new Score(reading.meterId(), reading.watts(), parseScore(response)));
    }

    @Override
    public void close() {
      requireNonNull(client).shutdownNow();
    }

    /** A refused reading gets a result, since a retry would be refused too. */
    private static @Nullable Long parseScore(HttpResponse<String> response) {
      return switch (response.statusCode()) {
        case 200 -> Long.valueOf(response.body());
        case 422 -> null;
        default -> throw new IllegalStateException("statusCode=" + response.statusCode());
      };
    }
  }
}
