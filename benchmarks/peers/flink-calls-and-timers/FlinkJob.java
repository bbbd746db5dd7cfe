import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.common.functions.OpenContext;
import org.apache.flink.api.common.serialization.AbstractDeserializationSchema;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.api.common.state.ValueState;
import org.apache.flink.api.common.state.ValueStateDescriptor;
import org.apache.flink.api.common.typeinfo.TypeInformation;
import org.apache.flink.api.common.typeinfo.Types;
import org.apache.flink.api.java.tuple.Tuple2;
import org.apache.flink.api.java.tuple.Tuple4;
import org.apache.flink.configuration.Configuration;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.streaming.api.datastream.AsyncDataStream;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.streaming.api.functions.KeyedProcessFunction;
import org.apache.flink.streaming.api.functions.async.ResultFuture;
import org.apache.flink.streaming.api.functions.async.RichAsyncFunction;
import org.apache.flink.util.Collector;
import org.apache.flink.util.ParameterTool;

/**
 * The job of workloads/calls-and-timers, with ordered async I/O and processing-time timers. Its
 * calls need no shuffle. A reading is a meter and a sequence, and a result has the fields of Topics.
 */
public final class FlinkJob {
  private static final TypeInformation<Tuple4<Long, Long, Long, Long>> RESULT = Types.TUPLE(Types.LONG, Types.LONG, Types.LONG, Types.LONG);

  public static void main(String[] arguments) throws Exception {
    ParameterTool parameters = ParameterTool.fromArgs(arguments);
    Configuration configuration = GlobalConfiguration.loadConfiguration(parameters.getRequired("config-directory"));
    configuration.setString("pipeline.jars", "file://" + parameters.getRequired("jar"));
    configuration.setString("execution.checkpointing.interval", parameters.getRequired("interval"));
    var environment = new StreamExecutionEnvironment(configuration);
    KafkaSource<Tuple2<Long, Long>> source = KafkaSource.<Tuple2<Long, Long>>builder()
        .setBootstrapServers(parameters.getRequired("bootstrap-servers"))
        .setTopics(parameters.getRequired("input"))
        .setValueOnlyDeserializer(new Decoder())
        .setProperty("commit.offsets.on.checkpoint", "false")
        .setProperty("register.consumer.metrics", "false")
        .setProperty("enable.metrics.push", "false")
        .setProperty("max.poll.records", "2000")
        .build();
    DataStream<Tuple2<Long, Long>> readings = environment.fromSource(source, WatermarkStrategy.noWatermarks(), "readings");
    int concurrency = parameters.getInt("concurrency");
    int millis = parameters.getInt("millis");
    DataStream<Tuple4<Long, Long, Long, Long>> results = concurrency > 0
        ? AsyncDataStream.orderedWait(readings, new Caller(millis), 30, TimeUnit.SECONDS, concurrency).returns(RESULT)
        : readings.keyBy(reading -> reading.f0, Types.LONG).process(new Detector(millis), RESULT);
    results.sinkTo(createSink(parameters));
    environment.executeAsync(parameters.getRequired("output"));
    System.exit(0);
  }

  private static KafkaSink<Tuple4<Long, Long, Long, Long>> createSink(ParameterTool parameters) {
    String topic = parameters.getRequired("output");
    return KafkaSink.<Tuple4<Long, Long, Long, Long>>builder()
        .setBootstrapServers(parameters.getRequired("bootstrap-servers"))
        .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
        .setTransactionalIdPrefix(topic)
        .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
        .setRecordSerializer(KafkaRecordSerializationSchema.builder().setTopic(topic)
            .setKeySerializationSchema(new KeyEncoder()).setValueSerializationSchema(new ValueEncoder()).build())
        .setProperty("transaction.timeout.ms", "600000")
        .setProperty("register.producer.metrics", "false")
        .setProperty("enable.metrics.push", "false")
        .setProperty("batch.size", "262144")
        .setProperty("linger.ms", "20")
        .setProperty("retry.backoff.ms", "2")
        .build();
  }

  private static final class KeyEncoder implements SerializationSchema<Tuple4<Long, Long, Long, Long>> {
    @Override
    public byte[] serialize(Tuple4<Long, Long, Long, Long> result) {
      return ByteBuffer.allocate(8).putLong(result.f0).array();
    }
  }

  private static final class ValueEncoder implements SerializationSchema<Tuple4<Long, Long, Long, Long>> {
    @Override
    public byte[] serialize(Tuple4<Long, Long, Long, Long> result) {
      return ByteBuffer.allocate(24).putLong(result.f1).putLong(result.f2).putLong(result.f3).array();
    }
  }

  private static final class Decoder extends AbstractDeserializationSchema<Tuple2<Long, Long>> {
    @Override
    public Tuple2<Long, Long> deserialize(byte[] message) {
      ByteBuffer value = ByteBuffer.wrap(message);
      return Tuple2.of(value.getLong(), value.getLong());
    }
  }

  private static final class Caller extends RichAsyncFunction<Tuple2<Long, Long>, Tuple4<Long, Long, Long, Long>> {
    private final int slowMillis;
    private transient Service service;

    Caller(int slowMillis) {
      this.slowMillis = slowMillis;
    }

    @Override
    public void open(OpenContext context) {
      service = new Service();
    }

    @Override
    public void asyncInvoke(Tuple2<Long, Long> reading, ResultFuture<Tuple4<Long, Long, Long, Long>> result) {
      long startMillis = System.currentTimeMillis();
      service.scheduleAnswer(reading.f1, slowMillis,
          () -> result.complete(List.of(Tuple4.of(reading.f0, reading.f1, startMillis, System.currentTimeMillis()))));
    }

    @Override
    public void close() {
      service.close();
    }
  }

  private static final class Detector extends KeyedProcessFunction<Long, Tuple2<Long, Long>, Tuple4<Long, Long, Long, Long>> {
    private final int timeoutMillis;
    private transient ValueState<Tuple4<Long, Long, Long, Long>> contact;

    Detector(int timeoutMillis) {
      this.timeoutMillis = timeoutMillis;
    }

    @Override
    public void open(OpenContext context) {
      contact = getRuntimeContext().getState(new ValueStateDescriptor<>("contact", RESULT));
    }

    @Override
    public void processElement(Tuple2<Long, Long> reading, Context context, Collector<Tuple4<Long, Long, Long, Long>> output) throws Exception {
      Tuple4<Long, Long, Long, Long> previous = contact.value();
      long nowMillis = context.timerService().currentProcessingTime();
      if (previous != null) {
        context.timerService().deleteProcessingTimeTimer(previous.f3);
      }
      context.timerService().registerProcessingTimeTimer(nowMillis + timeoutMillis);
      contact.update(previous == null
          ? Tuple4.of(reading.f0, 1L, nowMillis, nowMillis + timeoutMillis)
          : Tuple4.of(reading.f0, previous.f1 + 1, previous.f2, nowMillis + timeoutMillis));
    }

    @Override
    public void onTimer(long timestamp, OnTimerContext context, Collector<Tuple4<Long, Long, Long, Long>> output) throws Exception {
      output.collect(contact.value());
      contact.clear();
    }
  }
}
