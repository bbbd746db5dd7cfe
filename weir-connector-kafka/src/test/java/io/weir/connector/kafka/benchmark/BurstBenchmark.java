package io.weir.connector.kafka.benchmark;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Publishes the output of a window's close from shards that each have one partition. */
final class BurstBenchmark {
  private static final int SHARD_COUNT = 8;
  private static final int RECORDS_PER_SHARD = 1_000_000;

  /** About 8 MB after compression, the most that the runtime passes at once. */
  private static final int RECORDS_PER_PUBLICATION = 100_000;

  private final KafkaBenchmark benchmark;

  BurstBenchmark(KafkaBenchmark benchmark) {
    this.benchmark = benchmark;
  }

  void measureClients() throws Exception {
    measureClient(Publisher.Client.KAFKA_SINK, 2500);
    measureClient(Publisher.Client.KAFKA_SINK, 500);
    measureClient(Publisher.Client.KAFKA_SINK, 100);
    measureClient(Publisher.Client.KAFKA_PRODUCER, 2500);
    measurePacking();
  }

  private void measureClient(Publisher.Client client, int recordsPerChunk) throws Exception {
    var shards = new ArrayList<Callable<Long>>();
    for (int shard = 0; shard < SHARD_COUNT; shard++) {
      var publisher = client.openPublisher(benchmark, benchmark.createTopic(1), shard);
      shards.add(createShardTask(publisher, recordsPerChunk));
    }
    try (var threads = Executors.newCachedThreadPool()) {
      KafkaBenchmark.printThroughput(
          client + ", chunks of " + recordsPerChunk,
          "record",
          () -> threads.invokeAll(shards).stream().mapToLong(Future::resultNow).sum());
    }
    benchmark.deleteTopics();
  }

  /** The sink does this part of KafkaProducer's work before the checkpoint. */
  private void measurePacking() throws Exception {
    List<String> values = Publisher.createValues("key", 2500);
    try (var publisher =
        Publisher.Client.KAFKA_SINK.openPublisher(benchmark, benchmark.createTopic(1), 0)) {
      KafkaBenchmark.printThroughput(
          "packing by one thread",
          "record",
          () -> {
            for (int count = 0; count < RECORDS_PER_SHARD; count += values.size()) {
              publisher.createChunk(values);
            }
            return (long) RECORDS_PER_SHARD;
          });
    }
  }

  private static <C> Callable<Long> createShardTask(Publisher<C> publisher, int recordsPerChunk) {
    C chunk = publisher.createChunk(Publisher.createValues("key", recordsPerChunk));
    List<C> chunks = Collections.nCopies(RECORDS_PER_PUBLICATION / recordsPerChunk, chunk);
    return () -> {
      try (publisher) {
        for (long count = 1; count <= RECORDS_PER_SHARD / RECORDS_PER_PUBLICATION; count++) {
          publisher.publishChunks(chunks, count * chunks.size());
        }
      }
      return (long) RECORDS_PER_SHARD;
    };
  }
}
