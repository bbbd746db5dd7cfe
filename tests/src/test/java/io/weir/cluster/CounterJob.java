package io.weir.cluster;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import java.io.IOException;
import java.nio.file.Path;
import java.util.function.LongFunction;
import java.util.function.ToLongFunction;

/**
 * Numbers the records of each key from 1. Its subclasses are releases of one job, each for a JAR of
 * its own. They fail at the poison key unless {@code poison=accept}.
 */
public abstract class CounterJob implements Job {
  static final String INPUT_TOPIC = "counter-input";
  static final String POISON_KEY = "poison";

  record Input(String key) {}

  record Output(String key, long count) {}

  /** The first release. */
  public static final class Original extends CounterJob {
    record Counter(int count, String removed) {}

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      addOperators(
          graph,
          parameters,
          "count",
          Counter.class,
          count -> new Counter((int) count, "text"),
          Counter::count);
    }
  }

  /** Adds, removes and widens a state component. */
  public static final class Evolved extends CounterJob {
    record Counter(boolean added, long count) {}

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      addOperators(
          graph,
          parameters,
          parameters.getString("operator-id", "count"),
          Counter.class,
          count -> new Counter(true, count),
          Counter::count);
    }
  }

  /** Changes the type of a state component. */
  public static final class Incompatible extends CounterJob {
    record Counter(String count) {}

    @Override
    public void buildGraph(Graph graph, Parameters parameters) {
      addOperators(
          graph,
          parameters,
          "count",
          Counter.class,
          count -> new Counter(Long.toString(count)),
          counter -> Long.parseLong(counter.count()));
    }
  }

  /** Writes the JAR of one release to {@code directory}. */
  static Path writeJar(Class<? extends CounterJob> release, Path directory) throws IOException {
    return JobJars.writeJar(release, directory);
  }

  static <T> void addOperators(
      Graph graph,
      Parameters parameters,
      String operatorId,
      Class<T> type,
      LongFunction<T> createState,
      ToLongFunction<T> getCount) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    boolean acceptsPoison = parameters.getChoice("poison", "fail", "accept").equals("accept");
    var spec = new ValueSpec<>("counter", type);
    graph
        .readFrom(
            "input",
            new KafkaSource<>(
                kafka,
                INPUT_TOPIC,
                Input.class,
                Json.createDecoder(Input.class, JsonNaming.SNAKE_CASE)))
        .keyBy(String.class, Input::key)
        .<Output>process(
            operatorId,
            Output.class,
            (input, context) -> {
              if (input.key().equals(POISON_KEY) && !acceptsPoison) {
                throw new ArithmeticException("key=" + POISON_KEY + " is not accepted");
              }
              ValueState<T> state = context.getState(spec);
              long count = 1 + (state.get() == null ? 0 : getCount.applyAsLong(state.get()));
              state.set(createState.apply(count));
              context.emit(new Output(input.key(), count));
            },
            spec)
        .writeTo(
            "output",
            KafkaSink.ofStringKey(
                    kafka,
                    parameters.getString("output-topic", "counts"),
                    Output::key,
                    Json.createEncoder(Output.class, JsonNaming.SNAKE_CASE))
                .withShardCount(2));
  }
}
