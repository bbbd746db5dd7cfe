package io.weir.connector.kafka.benchmark;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;

/** Measures each publisher's longest time without a commit, while all see the same broker fail. */
final class FailoverBenchmark {
  private static final int PUBLISHER_COUNT = 4;
  private static final int PARTITION_COUNT = 3;
  private static final Duration INTERVAL = Duration.ofMillis(25);
  private static final Duration OBSERVATION = Duration.ofSeconds(15);

  private final KafkaBenchmark benchmark;
  private volatile boolean stopped;

  FailoverBenchmark(KafkaBenchmark benchmark) {
    this.benchmark = benchmark;
  }

  void measureClients(String signal, long brokerPid) throws Exception {
    var stalls = new EnumMap<Publisher.Client, List<Future<Long>>>(Publisher.Client.class);
    try (var threads = Executors.newCachedThreadPool()) {
      for (Publisher.Client client : Publisher.Client.values()) {
        for (int shard = 0; shard < PUBLISHER_COUNT; shard++) {
          var publisher =
              client.openPublisher(benchmark, benchmark.createTopic(PARTITION_COUNT), shard);
          stalls
              .computeIfAbsent(client, _ -> new ArrayList<>())
              .add(threads.submit(() -> measureStallMillis(publisher)));
        }
      }
      Thread.sleep(2000);
      new ProcessBuilder("bash", "-c", "kill -" + signal + " " + brokerPid).start().waitFor();
      Thread.sleep(OBSERVATION);
      stopped = true;
    }
    stalls.forEach(
        (client, results) ->
            System.out.printf(
                "  %-34s %s ms%n",
                client,
                results.stream()
                    .map(
                        each ->
                            each.state() == Future.State.SUCCESS
                                ? each.resultNow()
                                : each.exceptionNow())
                    .toList()));
  }

  private <C> long measureStallMillis(Publisher<C> publisher) throws InterruptedException {
    C chunk =
        publisher.createChunk(IntStream.range(0, 20).mapToObj(key -> key + " value").toList());
    long stallNanos = 0;
    for (long sequence = 1, commitNanos = System.nanoTime(); ; Thread.sleep(INTERVAL)) {
      try {
        publisher.publishChunks(List.of(chunk), sequence++);
        stallNanos = Math.max(stallNanos, System.nanoTime() - commitNanos);
        commitNanos = System.nanoTime();
        if (stopped) {
          return stallNanos / 1_000_000;
        }
      } catch (IOException _) {
        // The publisher has opened a new writer.
      }
    }
  }
}
