package io.weir.simulation;

import io.weir.api.AsyncOptions;
import io.weir.api.function.AsyncFunction;
import io.weir.api.function.RecordContext;
import io.weir.simulation.Flow.Event;
import java.io.IOException;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;

/** One task's client of a service that answers late, fails, hangs and has an outage. */
final class SimulatedService implements AsyncFunction<Event, Event> {
  private static final int TIMEOUT_MILLIS = 300;

  private final EventQueue queue;
  private final int concurrency;
  private final long outageStartMillis;
  private final long outageEndMillis;
  private int runningCount;
  private boolean opened;

  private SimulatedService(
      EventQueue queue, int concurrency, long outageStartMillis, long outageEndMillis) {
    this.queue = queue;
    this.concurrency = concurrency;
    this.outageStartMillis = outageStartMillis;
    this.outageEndMillis = outageEndMillis;
  }

  /** Shuffles by group, so that the records of one key take several paths. */
  static Flow addAsyncMap(int id, Flow input, EventQueue queue) {
    Random random = queue.random;
    AsyncOptions options =
        AsyncOptions.of(2 << random.nextInt(7), Duration.ofMillis(TIMEOUT_MILLIS))
            .withBackoff(Duration.ofMillis(5), Duration.ofMillis(500));
    long startMillis = random.nextInt(RandomJob.DURATION_MILLIS);
    long endMillis = startMillis + random.nextInt(1 << random.nextInt(14));
    return new Flow(
        "async" + id + "(" + input.description() + ")",
        builder ->
            builder
                .getStream(input)
                .keyBy(Integer.class, Event::group)
                .mapAsync(
                    "async" + id,
                    Event.class,
                    new SimulatedService(queue, options.concurrency(), startMillis, endMillis),
                    options),
        input.rows().stream().map(row -> row.withEvent(computeResult(row.event()))).toList(),
        false,
        input.singlePath());
  }

  @Override
  public void open() {
    opened = true;
  }

  @Override
  public CompletableFuture<Event> startCall(Event event, RecordContext context) {
    if (++runningCount > concurrency || !opened) {
      queue.reportViolation(
          "a call starts with opened=%b, runningCount=%d and concurrency=%d"
              .formatted(opened, runningCount, concurrency));
    }
    var result = new CompletableFuture<Event>();
    var _ = result.whenComplete((_, _) -> runningCount--);
    boolean fails =
        queue.random.nextInt(50) == 0
            || (queue.getMillis() >= outageStartMillis && queue.getMillis() < outageEndMillis);
    Runnable answer =
        fails
            ? () -> result.completeExceptionally(new IOException("injected"))
            : () -> result.complete(computeResult(event));
    if (queue.random.nextInt(10) == 0) {
      answer.run();
    } else {
      queue.scheduleAfterMillis(
          queue.random.nextInt(queue.random.nextInt(100) == 0 ? 3 * TIMEOUT_MILLIS : 20), answer);
    }
    return result;
  }

  @Override
  public void close() {
    if (runningCount > 0) {
      queue.reportViolation("a client is closed with runningCount=" + runningCount);
    }
    opened = false;
  }

  private static Event computeResult(Event event) {
    return event.withAmount(event.amount() + 1);
  }
}
