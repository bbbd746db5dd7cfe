import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** The service of both engines. It runs in their processes, so that no client is measured. */
final class Service implements AutoCloseable {
  private final ScheduledExecutorService executor = Executors.newSingleThreadScheduledExecutor();

  /** Answers after 50 ms, or after {@code slowMillis} for one reading in 100. */
  void scheduleAnswer(long sequence, int slowMillis, Runnable answer) {
    boolean slow = Long.remainderUnsigned(sequence * 0x9E3779B97F4A7C15L >>> 20, 100) == 0;
    executor.schedule(answer, slow ? slowMillis : 50, TimeUnit.MILLISECONDS);
  }

  @Override
  public void close() {
    executor.shutdownNow();
  }
}
