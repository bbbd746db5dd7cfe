package io.weir.examples.energy;

import io.weir.api.Aggregation;
import io.weir.api.DataStream;
import io.weir.api.EventTime;
import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.SourceStream;
import io.weir.api.Windows;
import io.weir.api.function.WindowFunction;
import io.weir.api.state.MapSpec;
import io.weir.api.state.MapState;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.connector.kafka.KafkaSettings;
import io.weir.connector.kafka.KafkaSink;
import io.weir.connector.kafka.KafkaSource;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneId;

/**
 * Sums each meter's energy for each day in Helsinki. A day is published a minute after midnight,
 * corrected when a meter sends buffered readings, and final after six hours.
 */
public final class EnergyJob implements Job {
  private static final JsonNaming NAMING = JsonNaming.SNAKE_CASE;
  private static final ZoneId ZONE = ZoneId.of("Europe/Helsinki");
  private static final Duration LATENESS = Duration.ofHours(6);
  private static final Duration DELAY = Duration.ofMinutes(1);

  /** The times of a meter's recent readings. A repeated reading has the timestamp of the first. */
  private static final MapSpec<Long, Boolean> SEEN_TIMES =
      new MapSpec<>("seen-times", Long.class, Boolean.class).withTimeToLive(Duration.ofMinutes(1));

  /** A value of the topic {@code readings}: the energy of the interval that starts at a time. */
  public record Reading(String meterId, Instant time, long energyWh) {}

  /** A value of the compacted topic {@code daily-energy}, whose key is the meter and the date. */
  public record DailyEnergy(String meterId, LocalDate date, long energyWh, boolean isFinal) {}

  /** A value of the topic {@code rejects}. */
  public record Reject(int partition, long offset, String detail) {}

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    KafkaSettings kafka = KafkaSettings.fromParameters(parameters.asMap());
    SourceStream<Reading> readings =
        graph.readFrom(
            "readings",
            new KafkaSource<>(
                kafka, "readings", Reading.class, Json.createDecoder(Reading.class, NAMING)),
            EventTime.withBoundedDisorder(reading -> reading.time().toEpochMilli(), LATENESS));
    readings
        .getRejects()
        .map(
            Reject.class,
            reject -> new Reject(reject.partition(), reject.offset(), reject.detail()))
        .writeTo(
            "rejects",
            KafkaSink.ofStringKey(
                kafka, "rejects", _ -> null, Json.createEncoder(Reject.class, NAMING)));
    removeDuplicates(readings)
        .keyBy(String.class, Reading::meterId)
        .window(Windows.calendarDays(ZONE))
        .aggregate(Aggregation.sum(Reading::energyWh))
        .processWithEarlyResults(
            "days", DailyEnergy.class, DELAY, createFunction(false), createFunction(true))
        .writeTo(
            "daily-energy",
            KafkaSink.ofStringKey(
                kafka,
                "daily-energy",
                day -> day.meterId() + "/" + day.date(),
                Json.createEncoder(DailyEnergy.class, NAMING)));
  }

  /** A meter that has lost its connection sends its unconfirmed readings again. */
  private static DataStream<Reading> removeDuplicates(DataStream<Reading> readings) {
    return readings
        .keyBy(String.class, Reading::meterId)
        .process(
            "deduplicate",
            Reading.class,
            (reading, context) -> {
              MapState<Long, Boolean> seenTimes = context.getState(SEEN_TIMES);
              if (seenTimes.get(context.getTimestamp()) == null) {
                seenTimes.put(context.getTimestamp(), true);
                context.emit(reading);
              }
            },
            SEEN_TIMES);
  }

  private static WindowFunction<String, Long, DailyEnergy> createFunction(boolean isFinal) {
    return (day, energyWh, context) -> {
      LocalDate date = LocalDate.ofInstant(Instant.ofEpochMilli(day.start()), ZONE);
      context.emit(new DailyEnergy(context.getKey(), date, energyWh, isFinal));
    };
  }
}
