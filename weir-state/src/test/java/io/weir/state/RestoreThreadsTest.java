package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.checkpoint.StateBackend;
import java.io.IOException;
import org.junit.jupiter.api.Test;

final class RestoreThreadsTest extends TieredStateFixture {
  /** Makes each read seem slow, and starts no blocking action, so none of them ends. */
  private static final class CountingScheduler implements Scheduler {
    long nanoTime;
    int blockingActionCount;

    @Override
    public long getNanoTime() {
      nanoTime += 5_000_000;
      return nanoTime;
    }

    @Override
    public long getEpochMillis() {
      return 0;
    }

    @Override
    public void executeAction(Runnable action) {}

    @Override
    public void executeBlocking(Runnable action) {
      blockingActionCount++;
    }

    @Override
    public void scheduleAction(long delayNanos, Runnable action) {}
  }

  @Test
  void sharesOneThreadLimitAmongTheDeltasOfAllTasks() throws IOException {
    writeDeltasOnALargeWorker(8);
    var countingScheduler = new CountingScheduler();
    backend = new StateBackend(objects, directory, 64 << 20, 0, countingScheduler);
    storage = backend.openJob("job");

    store =
        storage.openKeyedStore(
            KeyGroupRange.ALL,
            storage.readCheckpoint(checkpointId, 0).stream().map(TaskSnapshot::keyedState).toList(),
            "task");

    assertThat(countingScheduler.blockingActionCount).isEqualTo(32);
  }
}
