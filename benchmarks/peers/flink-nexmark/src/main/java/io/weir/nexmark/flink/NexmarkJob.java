package io.weir.nexmark.flink;

import io.weir.nexmark.model.Event;
import io.weir.nexmark.model.Generator;
import io.weir.nexmark.model.Metering;
import io.weir.nexmark.model.Query;
import io.weir.nexmark.model.Result;
import io.weir.nexmark.model.Topics;
import java.util.Locale;
import org.apache.flink.api.common.eventtime.WatermarkStrategy;
import org.apache.flink.api.connector.sink2.Sink;
import org.apache.flink.configuration.GlobalConfiguration;
import org.apache.flink.connector.base.DeliveryGuarantee;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaSink;
import org.apache.flink.connector.kafka.sink.TransactionNamingStrategy;
import org.apache.flink.connector.kafka.source.KafkaSource;
import org.apache.flink.connector.kafka.source.enumerator.initializer.OffsetsInitializer;
import org.apache.flink.streaming.api.datastream.DataStream;
import org.apache.flink.streaming.api.environment.StreamExecutionEnvironment;
import org.apache.flink.util.ParameterTool;

/** Submits a query, with the parameters of Weir's job, to the cluster in {@code config-directory}. */
public final class NexmarkJob {
  private final ParameterTool parameters;
  private final StreamExecutionEnvironment environment;
  private final boolean usesKafka;

  private NexmarkJob(ParameterTool parameters) {
    this.parameters = parameters;
    environment =
        new StreamExecutionEnvironment(
            GlobalConfiguration.loadConfiguration(parameters.getRequired("config-directory")));
    usesKafka = parameters.getRequired("io").equals("kafka");
  }

  public static void main(String[] arguments) throws Exception {
    new NexmarkJob(ParameterTool.fromArgs(arguments)).submitJob();
    System.exit(0);
  }

  private void submitJob() throws Exception {
    Query query = Query.valueOf(parameters.getRequired("query").toUpperCase(Locale.ROOT));
    writeResults(new Queries(usesKafka ? readTopic(query) : generateEvents(query)).addQuery(query));
    environment.executeAsync(parameters.getRequired("name"));
  }

  private DataStream<Event> generateEvents(Query query) {
    long eventCount = parameters.getLong("events");
    return environment
        .fromSequence(0, eventCount / Generator.BLOCK_SIZE - 1)
        .transform(
            "generate",
            RecordTypes.defineChainedType(Event.class),
            new GeneratorOperator(query, Generator.computeEndOffset(eventCount)));
  }

  private DataStream<Event> readTopic(Query query) {
    KafkaSource<Event> source =
        KafkaSource.<Event>builder()
            .setBootstrapServers(parameters.getRequired("bootstrap-servers"))
            .setTopics(Topics.EVENTS)
            .setBounded(OffsetsInitializer.latest())
            .setValueOnlyDeserializer(new EventParser())
            .setProperty("isolation.level", "read_committed")
            .setProperty("commit.offsets.on.checkpoint", "false")
            .setProperty("register.consumer.metrics", "false")
            .setProperty("enable.metrics.push", "false")
            .setProperty("max.poll.records", "2000")
            .setProperty("receive.buffer.bytes", "-1")
            .setProperty("fetch.max.wait.ms", "50")
            .build();
    return environment.fromSource(
        source,
        WatermarkStrategy.<Event>forBoundedOutOfOrderness(Metering.getLateness(query))
            .withTimestampAssigner((event, timestamp) -> query.isStandard() ? event.getTimestamp() : Metering.computeEventTime(query, event)),
        "events");
  }

  private <T extends Result> void writeResults(DataStream<T> results) {
    results.sinkTo(
        usesKafka ? createKafkaSink() : new DigestSink<>(parameters.getRequired("output-directory")));
  }

  private <T extends Result> Sink<T> createKafkaSink() {
    String topic = parameters.getRequired("output-topic");
    return KafkaSink.<T>builder()
        .setBootstrapServers(parameters.getRequired("bootstrap-servers"))
        .setDeliveryGuarantee(DeliveryGuarantee.EXACTLY_ONCE)
        .setTransactionalIdPrefix(topic)
        .setTransactionNamingStrategy(TransactionNamingStrategy.POOLING)
        .setRecordSerializer(KafkaRecordSerializationSchema.builder().setTopic(topic).<T>setKeySerializationSchema(Topics::encodeKey).<T>setValueSerializationSchema(new ResultWriter<T>()).build())
        .setProperty("transaction.timeout.ms", "600000")
        .setProperty("register.producer.metrics", "false")
        .setProperty("enable.metrics.push", "false")
        .setProperty("compression.type", "lz4")
        .setProperty("batch.size", "262144")
        .setProperty("linger.ms", "20")
        .setProperty("send.buffer.bytes", "-1")
        .setProperty("retry.backoff.ms", "2")
        .setProperty("reconnect.backoff.ms", "2")
        .build();
  }
}
