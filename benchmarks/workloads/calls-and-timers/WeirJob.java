import io.weir.api.AsyncOptions;
import io.weir.api.DataStream;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.KeyedStream;
import io.weir.api.Parameters;
import io.weir.api.function.AsyncFunction;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.function.RecordContext;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Calls a service for each reading, or reports each meter once it is silent. See Topics. */
public final class WeirJob implements Job {
  private static final ValueSpec<Result> CONTACT = new ValueSpec<>("contact", Result.class);

  record Reading(long meter, long sequence) {}

  record Result(long meter, long number, long startMillis, long endMillis) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    var source = new KafkaSource<>(kafka, parameters.getString("input"), Reading.class, (array, offset, length) -> {
      ByteBuffer value = ByteBuffer.wrap(array, offset, length);
      return new Reading(value.getLong(), value.getLong());
    });
    KeyedStream<Long, Reading> readings = graph.readFrom("readings", source).keyBy(Long.class, Reading::meter);
    int concurrency = parameters.getInt("concurrency", 0, 0);
    int millis = parameters.getInt("millis", 0, 0);
    DataStream<Result> results = concurrency > 0
        ? readings.mapAsync("results", Result.class, new Caller(millis), AsyncOptions.of(concurrency, Duration.ofSeconds(30)))
        : readings.process("results", Result.class, new Detector(millis), CONTACT);
    graph.setParallelism("results", 8);
    results.writeTo("output", KafkaSink.ofBytesKey(kafka, parameters.getString("output"),
        result -> ByteBuffer.allocate(8).putLong(result.meter()).array(),
        (result, output) -> output.writeBytes(
            ByteBuffer.allocate(24).putLong(result.number()).putLong(result.startMillis()).putLong(result.endMillis()).array())));
  }

  private static final class Caller implements AsyncFunction<Reading, Result> {
    private final int slowMillis;
    private Service service;

    Caller(int slowMillis) {
      this.slowMillis = slowMillis;
    }

    @Override
    public void open() {
      service = new Service();
    }

    @Override
    public CompletableFuture<Result> startCall(Reading reading, RecordContext context) {
      var result = new CompletableFuture<Result>();
      long startMillis = System.currentTimeMillis();
      service.scheduleAnswer(reading.sequence(), slowMillis,
          () -> result.complete(new Result(reading.meter(), reading.sequence(), startMillis, System.currentTimeMillis())));
      return result;
    }

    @Override
    public void close() {
      service.close();
    }
  }

  private record Detector(int timeoutMillis) implements ProcessFunction<Long, Reading, Result> {
    @Override
    public void processRecord(Reading reading, ProcessContext<Long, Result> context) {
      ValueState<Result> contact = context.getState(CONTACT);
      Result previous = contact.get();
      long nowMillis = context.getWallClockTime();
      if (previous != null) {
        context.deleteWallClockTimer(previous.endMillis());
      }
      context.registerWallClockTimer(nowMillis + timeoutMillis);
      contact.set(previous == null
          ? new Result(reading.meter(), 1, nowMillis, nowMillis + timeoutMillis)
          : new Result(reading.meter(), previous.number() + 1, previous.startMillis(), nowMillis + timeoutMillis));
    }

    @Override
    public void handleWallClockTimer(long epochMillis, ProcessContext<Long, Result> context) {
      context.emit(context.getState(CONTACT).get());
      context.getState(CONTACT).clear();
    }
  }
}
