package io.weir.examples.outages;

import static java.util.Objects.requireNonNull;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.function.ProcessContext;
import io.weir.api.function.ProcessFunction;
import io.weir.api.state.ValueSpec;
import io.weir.api.state.ValueState;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;

/** Reports each meter that sends nothing for {@code timeout-seconds}, also if all are silent. */
public final class OutageJob implements Job {
  private static final JsonNaming NAMING = JsonNaming.SNAKE_CASE;
  private static final ValueSpec<Contact> CONTACT = new ValueSpec<>("contact", Contact.class);

  /** A value of the topic {@code readings}. */
  public record Reading(String meterId, long time) {}

  /** A value of the topic {@code outages}. */
  public record Outage(String meterId, long lastReadingTime) {}

  record Contact(long readingTime, long deadlineMillis) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    var detector = new Detector(1000L * parameters.getInt("timeout-seconds", 300, 1));
    graph
        .readFrom(
            "readings",
            new KafkaSource<>(
                kafka, "readings", Reading.class, Json.createDecoder(Reading.class, NAMING)))
        .keyBy(String.class, Reading::meterId)
        .process("detect", Outage.class, detector, CONTACT)
        .writeTo(
            "outages",
            KafkaSink.ofStringKey(
                kafka, "outages", Outage::meterId, Json.createEncoder(Outage.class, NAMING)));
  }

  /** A meter with a contact has one timer. Moving it only when it fires spares most readings. */
  private record Detector(long timeoutMillis) implements ProcessFunction<String, Reading, Outage> {
    @Override
    public void processRecord(Reading reading, ProcessContext<String, Outage> context) {
      ValueState<Contact> contact = context.getState(CONTACT);
      long deadlineMillis = context.getWallClockTime() + timeoutMillis;
      if (contact.get() == null) {
        context.registerWallClockTimer(deadlineMillis);
      }
      contact.set(new Contact(reading.time(), deadlineMillis));
    }

    @Override
    public void handleWallClockTimer(long epochMillis, ProcessContext<String, Outage> context) {
      Contact last = requireNonNull(context.getState(CONTACT).get());
      if (last.deadlineMillis() > epochMillis) {
        context.registerWallClockTimer(last.deadlineMillis());
      } else {
        context.emit(new Outage(context.getKey(), last.readingTime()));
        context.getState(CONTACT).clear();
      }
    }
  }
}
