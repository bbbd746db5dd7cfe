package io.weir.connector.kafka.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.consumer.KafkaConsumer;

/**
 * Measures the time from the commit notice of a small chunk to its arrival at a consumer. Chunks
 * are staged at a fixed interval, however far the publisher is behind.
 */
final class SinkBenchmark {
  private static final int OTHER_SHARD_COUNT = 50;
  private static final int RECORDS_PER_CHUNK = 12;

  /** The time from the staging of a chunk to its commit notice. */
  private static final long CHECKPOINT_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private record Schedule(long startNanos, long intervalNanos, int chunkCount, int warmUpCount) {
    Schedule shiftBy(long nanos) {
      return new Schedule(startNanos + nanos, intervalNanos, chunkCount, warmUpCount);
    }

    long getStagingNanos(int index) {
      return startNanos + index * intervalNanos;
    }

    int countStagedChunks(long nanos) {
      return Math.clamp(1 + Math.floorDiv(nanos - startNanos, intervalNanos), 0, chunkCount);
    }
  }

  private final KafkaBenchmark benchmark;

  SinkBenchmark(KafkaBenchmark benchmark) {
    this.benchmark = benchmark;
  }

  void measureClients() throws Exception {
    for (int intervalMillis : new int[] {10, 25}) {
      for (Publisher.Client client : Publisher.Client.values()) {
        String topic = benchmark.createTopic(1);
        try (var publisher = client.openPublisher(benchmark, topic, 0);
            var consumer = benchmark.createConsumer(topic, 1)) {
          var schedule =
              new Schedule(
                  System.nanoTime(), TimeUnit.MILLISECONDS.toNanos(intervalMillis), 400, 20);
          var delays = CompletableFuture.supplyAsync(() -> measureDelays(consumer, schedule));
          publishChunks(publisher, schedule, Publisher.createValues("key", RECORDS_PER_CHUNK));
          KafkaBenchmark.printLatency(client + ", every " + intervalMillis + " ms", delays.join());
        }
      }
    }
    benchmark.deleteTopics();
  }

  /** Measures a declared region's shard beside others, which linger unless they are declared. */
  void measureSharedQueue() throws Exception {
    List<String> spreadValues =
        IntStream.range(0, RECORDS_PER_CHUNK)
            .mapToObj(index -> Publisher.createValues("key" + index, 1).getFirst())
            .toList();
    for (String otherRegion : List.of("declared", "")) {
      String topic = benchmark.createTopic(1);
      String sharedTopic = benchmark.createTopic(8);
      var others = new ArrayList<Publisher<?>>();
      for (int shard = 0; shard < OTHER_SHARD_COUNT; shard++) {
        others.add(new Publisher.SinkPublisher(benchmark, sharedTopic, shard, otherRegion));
      }
      try (var publisher = new Publisher.SinkPublisher(benchmark, topic, 0, "alerts");
          var consumer = benchmark.createConsumer(topic, 1);
          var executor = Executors.newCachedThreadPool()) {
        var schedule =
            new Schedule(System.nanoTime(), TimeUnit.MILLISECONDS.toNanos(25), 1200, 400);
        var results = new ArrayList<Future<?>>();
        for (Publisher<?> other : others) {
          long offsetNanos = schedule.intervalNanos() * results.size() / OTHER_SHARD_COUNT;
          var shifted = schedule.shiftBy(offsetNanos);
          results.add(
              executor.submit(
                  () -> {
                    try (other) {
                      publishChunks(other, shifted, spreadValues);
                      return null;
                    }
                  }));
        }
        var delays = executor.submit(() -> measureDelays(consumer, schedule));
        publishChunks(publisher, schedule, Publisher.createValues("key", RECORDS_PER_CHUNK));
        KafkaBenchmark.printLatency(
            otherRegion.isEmpty() ? "the others linger" : "no shard lingers", delays.get());
        for (Future<?> result : results) {
          result.get();
        }
      }
      benchmark.deleteTopics();
    }
  }

  private static <C> void publishChunks(
      Publisher<C> publisher, Schedule schedule, List<String> values) throws IOException {
    C chunk = publisher.createChunk(values);
    startTimer(schedule, 0, sequence -> publisher.announceChunk(chunk, sequence));
    startTimer(schedule, CHECKPOINT_NANOS, publisher::announceCommit);
    for (int publishedCount = 0; publishedCount < schedule.chunkCount(); ) {
      long noticeNanos = schedule.getStagingNanos(publishedCount) + CHECKPOINT_NANOS;
      sleepUntil(schedule.getStagingNanos(publishedCount));
      if (System.nanoTime() < noticeNanos) {
        publisher.prepareChunks(Collections.nCopies(1, chunk), publishedCount + 1);
        sleepUntil(noticeNanos);
      }
      int committedCount = schedule.countStagedChunks(System.nanoTime() - CHECKPOINT_NANOS);
      publisher.publishChunks(
          Collections.nCopies(committedCount - publishedCount, chunk), committedCount);
      publishedCount = committedCount;
    }
  }

  /** Calls {@code action} with each chunk's sequence, {@code delayNanos} after its staging. */
  private static void startTimer(Schedule schedule, long delayNanos, LongConsumer action) {
    Thread.ofPlatform()
        .start(
            () -> {
              for (int index = 0; index < schedule.chunkCount(); index++) {
                sleepUntil(schedule.getStagingNanos(index) + delayNanos);
                action.accept(index + 1);
              }
            });
  }

  private static Histogram measureDelays(KafkaConsumer<?, ?> consumer, Schedule schedule) {
    var delays = new Histogram(3);
    for (int index = 0, recordCount = 0; index < schedule.chunkCount(); index++) {
      while (recordCount < (index + 1) * RECORDS_PER_CHUNK) {
        recordCount += consumer.poll(Duration.ofSeconds(1)).count();
      }
      if (index >= schedule.warmUpCount()) {
        delays.recordValue(System.nanoTime() - schedule.getStagingNanos(index) - CHECKPOINT_NANOS);
      }
    }
    return delays;
  }

  private static void sleepUntil(long nanos) {
    while (System.nanoTime() < nanos) {
      LockSupport.parkNanos(nanos - System.nanoTime());
    }
  }
}
