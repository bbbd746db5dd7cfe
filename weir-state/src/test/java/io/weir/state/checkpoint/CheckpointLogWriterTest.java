package io.weir.state.checkpoint;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectInfo;
import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.JobSpec;
import io.weir.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A quiet region's checkpoints bypass its log, and its binding must still follow that log. */
final class CheckpointLogWriterTest {
  private static final class CountingLog implements CheckpointLog {
    int creationCount;
    boolean exists;

    @Override
    public Range ensureLog() {
      creationCount += exists ? 0 : 1;
      exists = true;
      return fetchRange().orElseThrow();
    }

    @Override
    public Optional<Range> fetchRange() {
      return exists ? Optional.of(new Range("log" + creationCount, 0, 0)) : Optional.empty();
    }

    @Override
    public void appendObject(String name, byte[] content, long timeoutMillis) {
      throw new AssertionError("a quiet region appends name=" + name);
    }

    @Override
    public void readObjects(Range range, BiConsumer<String, byte[]> visitor) {}

    @Override
    public void deleteBefore(long offset) {}

    @Override
    public void deleteLog() {
      exists = false;
    }

    @Override
    public void close() {}
  }

  private static final class DirectScheduler implements Scheduler {
    long nowNanos;

    @Override
    public long getNanoTime() {
      return nowNanos;
    }

    @Override
    public long getEpochMillis() {
      return 0;
    }

    @Override
    public void executeAction(Runnable action) {
      action.run();
    }

    @Override
    public void executeBlocking(Runnable action) {
      action.run();
    }

    @Override
    public void scheduleAction(long delayNanos, Runnable action) {}
  }

  private final CountingLog log = new CountingLog();
  private final DirectScheduler scheduler = new DirectScheduler();
  private long checkpointId = CheckpointIds.getFirstId(1);

  @Test
  void replacesTheBindingOfALogThatIsDeletedWithoutAnAppend(@TempDir Path directory)
      throws IOException {
    try (var store = new DirectoryStore(directory)) {
      var job = new JobSpec("job-1", 1, "job", "", Map.of(), List.of(), 1);
      var writer = new CheckpointLogWriter(store, log, scheduler, job, 0);
      writeQuietCheckpoints(writer, 4);
      assertThat(listBindings(store)).singleElement().asString().endsWith("-log1");

      log.deleteLog();
      writeQuietCheckpoints(writer, 1);

      assertThat(listBindings(store).getLast()).endsWith("-log2");
    }
  }

  private void writeQuietCheckpoints(CheckpointLogWriter writer, int count) throws IOException {
    for (int index = 0; index < count; index++) {
      scheduler.nowNanos += TimeUnit.SECONDS.toNanos(1);
      writer.writeCheckpoint(checkpointId++, List.of());
    }
  }

  private static List<String> listBindings(DirectoryStore store) throws IOException {
    return store.listObjects("jobs/job-1/log-bindings/", "").stream()
        .map(ObjectInfo::name)
        .toList();
  }
}
