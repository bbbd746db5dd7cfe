package io.weir.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaHeader;
import io.weir.connector.kafka.KafkaRecord;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import java.math.BigDecimal;
import java.time.LocalDate;
import java.util.List;

/** Prices each order with its product's row from Debezium, or writes a tombstone without one. */
public final class PricingJob implements Job {
  record Product(String id, BigDecimal price, LocalDate validFrom) {}

  record Order(String productId, String trace, long timestamp) {}

  record Priced(Order order, Product product) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    var products =
        graph
            .readFrom(
                "products",
                KafkaSource.ofDebezium(
                    kafka, "products", Product.class, String.class, JsonNaming.SNAKE_CASE),
                EventTime.<Product>ofLogTime().withoutJumpConfirmation())
            .keyBy(String.class, Product::id);
    var encoder = Json.createEncoder(Product.class, JsonNaming.SNAKE_CASE);
    graph
        .readFrom(
            "orders",
            KafkaSource.ofRecords(kafka, "orders", Order.class, PricingJob::decodeOrder),
            EventTime.<Order>ofLogTime().withoutJumpConfirmation())
        .keyBy(String.class, Order::productId)
        .<Product, Priced>joinTemporal(
            "join",
            products,
            Priced.class,
            (order, product, output) -> output.emit(new Priced(order, product)))
        .writeTo(
            "prices",
            KafkaSink.<Priced>ofStringKey(
                    kafka,
                    "prices",
                    priced -> priced.order().productId(),
                    (priced, output) -> encoder.encodeValue(priced.product(), output))
                .withHeaders(priced -> List.of(KafkaHeader.ofText("trace", priced.order().trace())))
                .withTimestamp(priced -> priced.order().timestamp())
                .withTombstones(priced -> priced.product() == null));
  }

  private static Order decodeOrder(KafkaRecord record) {
    return new Order(
        new String(record.copyKey(), UTF_8),
        record.findHeader("trace").decodeText(),
        record.getTimestamp());
  }
}
