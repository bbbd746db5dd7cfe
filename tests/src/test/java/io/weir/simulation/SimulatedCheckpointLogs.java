package io.weir.simulation;

import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BiConsumer;

/** The regions' checkpoint logs. A failed append takes effect at once, seconds later or never. */
final class SimulatedCheckpointLogs {
  /** The ways in which a log loses confirmed records. */
  enum Loss {
    DELETION,
    RECREATION,
    REMOVAL_OF_ALL_RECORDS,
    TRUNCATION_OF_THE_TAIL
  }

  static final String PASSWORD_PARAMETER = "log.password";

  private final class Topic {
    final String logId = Integer.toString(++topicCount);
    final List<Map.Entry<String, byte[]>> records = new ArrayList<>();
    int startOffset;
  }

  private final EventQueue queue;
  private final CommitHistory commits;
  private final Map<String, Topic> topics = new TreeMap<>();
  private int topicCount;
  private long errorsUntilMillis;
  private int errorOdds = 1;
  int appendCount;
  int readCount;
  int errorCount;

  /** Fails the next append, like a slow broker. The log answers all other calls. */
  boolean failsNextAppend;

  /** Is checked when a client connects, so an open connection outlasts a change. */
  String password = "";

  SimulatedCheckpointLogs(EventQueue queue, CommitHistory commits) {
    this.queue = queue;
    this.commits = commits;
  }

  /** Fails one call in {@code odds} for {@code durationMillis}. */
  void startErrors(int durationMillis, int odds) {
    errorsUntilMillis = queue.getMillis() + durationMillis;
    errorOdds = odds;
  }

  void loseRecords(Loss loss) {
    switch (loss) {
      case DELETION -> topics.clear();
      case RECREATION -> topics.replaceAll((_, _) -> new Topic());
      case REMOVAL_OF_ALL_RECORDS ->
          topics.values().forEach(topic -> topic.startOffset = topic.records.size());
      case TRUNCATION_OF_THE_TAIL ->
          topics
              .values()
              .forEach(
                  topic ->
                      topic.records.subList(topic.startOffset + 1, topic.records.size()).clear());
    }
  }

  /** Returns true if a log has several records, and the last is of the committed checkpoint. */
  boolean endsWithCommittedRecord() {
    return topics.values().stream()
        .filter(topic -> topic.records.size() >= 4)
        .map(topic -> topic.records.getLast().getKey())
        .anyMatch(
            name -> StoreLayout.parseCheckpointId(name) == commits.getOwner(name).getCommittedId());
  }

  /** Adds the records that a history has left which the restore of a backup has discarded. */
  void addDiscardedCheckpoint(Deployment region, long checkpointId) {
    Topic topic = topics.computeIfAbsent(region.job().id(), _ -> new Topic());
    for (int index = 0; index < region.placement().countObjects(); index++) {
      topic.records.add(
          Map.entry(
              StoreLayout.getCheckpointObject(region.job().id(), checkpointId, index),
              new byte[0]));
    }
  }

  /** Returns true if the log has a record of each worker of {@code region}. */
  boolean isUsedByAll(Deployment region) {
    Topic topic = topics.get(region.job().id());
    return topic != null
        && topic.records.stream()
                .map(record -> StoreLayout.parseLastNumber(record.getKey().split("#", -1)[0]))
                .distinct()
                .count()
            == region.placement().countObjects();
  }

  int countTopics() {
    return topics.size();
  }

  CheckpointLog openLog(String regionId, SimulatedNode node, Map<String, String> jobParameters) {
    return new Client(regionId, node, jobParameters.getOrDefault(PASSWORD_PARAMETER, ""));
  }

  private final class Client implements CheckpointLog {
    private final String regionId;
    private final SimulatedNode node;
    private final String clientPassword;
    private boolean connected;

    Client(String regionId, SimulatedNode node, String clientPassword) {
      this.clientPassword = clientPassword;
      this.node = node;
      this.regionId = regionId;
    }

    @Override
    public Range ensureLog() throws IOException {
      topics.computeIfAbsent(regionId, _ -> new Topic());
      return fetchRange().orElseThrow();
    }

    @Override
    public Optional<Range> fetchRange() throws IOException {
      injectError();
      return Optional.ofNullable(topics.get(regionId))
          .map(topic -> new Range(topic.logId, topic.startOffset, topic.records.size()));
    }

    @Override
    public void appendObject(String name, byte[] content, long timeoutMillis) throws IOException {
      Topic topic = getTopic();
      Runnable append =
          () -> {
            appendCount++;
            topic.records.add(Map.entry(name, content));
            commits.getOwner(name).recordWrite(StoreLayout.parseCheckpointId(name));
          };
      try {
        injectError();
        if (failsNextAppend) {
          failsNextAppend = false;
          throw new IOException("injected");
        }
      } catch (IOException exception) {
        queue.applyFailedWrite(append);
        throw exception;
      }
      append.run();
    }

    /** Any subset of a failed call's objects can take effect, in any order. */
    @Override
    public void appendObjects(Iterator<Map.Entry<String, byte[]>> objects, long timeoutMillis)
        throws IOException {
      var shuffled = new ArrayList<Map.Entry<String, byte[]>>();
      objects.forEachRemaining(shuffled::add);
      Collections.shuffle(shuffled, queue.random);
      IOException failure = null;
      for (Map.Entry<String, byte[]> object : shuffled) {
        try {
          appendObject(object.getKey(), object.getValue(), timeoutMillis);
        } catch (IOException exception) {
          failure = exception;
        }
      }
      if (failure != null) {
        throw failure;
      }
    }

    @Override
    public void readObjects(Range range, BiConsumer<String, byte[]> visitor) throws IOException {
      injectError();
      readCount += range.endOffset() - range.startOffset() > 1 ? 1 : 0;
      getTopic()
          .records
          .subList((int) range.startOffset(), (int) range.endOffset())
          .forEach(record -> visitor.accept(record.getKey(), record.getValue()));
    }

    @Override
    public void deleteBefore(long offset) throws IOException {
      injectError();
      getTopic().startOffset = (int) offset;
    }

    @Override
    public void deleteLog() throws IOException {
      injectError();
      topics.remove(regionId);
    }

    @Override
    public void close() {
      connected = false;
    }

    @Override
    public String toString() {
      return "log " + regionId;
    }

    private Topic getTopic() throws IOException {
      Topic topic = topics.get(regionId);
      if (topic == null) {
        throw new IOException(this + " does not exist");
      }
      return topic;
    }

    private void injectError() throws IOException {
      connected = connected || clientPassword.equals(password);
      if (!connected) {
        throw new IllegalStateException("authentication failed for " + clientPassword);
      }
      if (!node.reachesCheckpointLogs
          || (queue.getMillis() < errorsUntilMillis && queue.random.nextInt(errorOdds) == 0)) {
        errorCount++;
        throw new IOException("injected");
      }
    }
  }
}
