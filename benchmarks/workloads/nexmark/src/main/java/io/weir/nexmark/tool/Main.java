package io.weir.nexmark.tool;

import io.weir.nexmark.model.Digest;
import io.weir.nexmark.model.Query;
import io.weir.nexmark.model.Topics;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The steps that the {@code compare} script needs around a run. */
@Command(name = "nexmark")
public final class Main {
  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Main()).setCaseInsensitiveEnumValuesAllowed(true).execute(arguments));
  }

  @Command(name = "expect", description = "Print the digest of the reference results.")
  void printExpected(Query query, long eventCount) {
    System.out.println(Reference.computeDigest(query, eventCount));
  }

  @Command(name = "read-directory", description = "Print the sum of a directory's digests.")
  void printDirectory(Path directory) throws IOException {
    System.out.println(Digest.readDirectory(directory));
  }

  @Command(name = "load", description = "Create and fill the input topic.")
  void loadEvents(String bootstrapServers, long eventCount)
      throws ExecutionException, InterruptedException {
    var topics = new KafkaTopics(bootstrapServers);
    topics.createTopic(Topics.EVENTS);
    topics.writeEvents(eventCount);
  }

  @Command(name = "create-topic", description = "Create an output topic.")
  void createTopic(String bootstrapServers, String topic)
      throws ExecutionException, InterruptedException {
    new KafkaTopics(bootstrapServers).createTopic(topic);
  }

  @Command(name = "drain-topic", description = "Print an output topic's digest, and delete it.")
  void drainTopic(String bootstrapServers, String topic, Query query)
      throws ExecutionException, InterruptedException {
    var topics = new KafkaTopics(bootstrapServers);
    System.out.println(topics.readResults(topic, query));
    topics.deleteTopic(topic);
  }
}
