package io.weir.simulation;

import io.weir.api.DataStream;
import io.weir.api.Graph;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;

/**
 * One stream of a random graph: how to declare it, and the records that a batch computation expects
 * on it.
 *
 * @param fused true if it comes from one source through stateless operators only
 * @param singlePath true if the window and timer results of each key have stayed on one path
 */
record Flow(
    String description,
    Function<Builder, DataStream<Event>> declaration,
    List<Row> rows,
    boolean fused,
    boolean singlePath) {
  /** The result of a timer has the log time at which the watermark reaches its timestamp. */
  Flow addToLogTimes(long millis) {
    return new Flow(
        description,
        declaration,
        rows.stream()
            .map(row -> new Row(row.event(), row.partition(), row.offset(), row.logTime() + millis))
            .toList(),
        fused,
        singlePath);
  }

  /**
   * The record type of every stream. {@code origin} is the source, window or timer that made it.
   */
  record Event(String key, int group, int origin, long timestamp, long amount, String padding) {
    /**
     * Returns a source of at least 100 random events with skewed keys.
     *
     * @param timestampFunction maps a record's log time to its timestamp
     * @param paddingInterval the mean number of events for each one with up to 20,000 bytes of
     *     padding
     */
    static SimulatedSource<Event> createSource(
        EventQueue queue,
        CommitHistory commits,
        int origin,
        int maxRecordCount,
        LongUnaryOperator timestampFunction,
        int paddingInterval) {
      Random random = queue.random;
      int keyCount = 1 + random.nextInt(200);
      return new SimulatedSource<>(
          queue,
          commits,
          Event.class,
          100 + random.nextInt(maxRecordCount - 100),
          RandomJob.DURATION_MILLIS,
          logTime ->
              new Event(
                  "k" + random.nextInt(1 + random.nextInt(keyCount)),
                  random.nextInt(Operators.GROUP_COUNT),
                  origin,
                  Math.max(0, timestampFunction.applyAsLong(logTime)),
                  random.nextInt(100),
                  "x".repeat(random.nextInt(paddingInterval) == 0 ? random.nextInt(20_000) : 0)));
    }

    Event withAmount(long newAmount) {
      return new Event(key, group, origin, timestamp, newAmount, padding);
    }

    Event withPadding(String newPadding) {
      return new Event(key, group, origin, timestamp, amount, newPadding);
    }

    Event withKey(String newKey) {
      return new Event(newKey, group, origin, timestamp, amount, padding);
    }
  }

  /** An expected record. The partition and the offset are -1 behind a window or a timer. */
  record Row(Event event, int partition, long offset, long logTime) {
    Row withEvent(Event newEvent) {
      return new Row(newEvent, partition, offset, logTime);
    }
  }

  /** Declares each flow once in one graph. {@code streams} compares its keys by identity. */
  record Builder(Graph graph, int release, JobChange change, Map<Flow, DataStream<Event>> streams) {
    DataStream<Event> getStream(Flow flow) {
      if (!streams.containsKey(flow)) {
        streams.put(flow, flow.declaration().apply(this));
      }
      return streams.get(flow);
    }
  }
}
