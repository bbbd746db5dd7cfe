package gridcheck.workload.measured;

import gridcheck.workload.Delivery;
import gridcheck.workload.PartitionSource;
import gridcheck.workload.Workload;
import gridcheck.workload.WorkloadContext;
import java.util.List;

/**
 * The measured load, with {@code feeder-events} silent from second 30 to second 90. The events of
 * that time are sent at its end, with their original timestamps.
 */
public class LaggingFeederLoad implements Workload {
  private static final long SILENCE_START_MS = 30_000;

  private final MeasuredLoad load = new MeasuredLoad();
  private final long silenceMs;

  public LaggingFeederLoad() {
    this(60_000);
  }

  LaggingFeederLoad(long silenceMs) {
    this.silenceMs = silenceMs;
  }

  @Override
  public List<PartitionSource> createReadingSources(WorkloadContext context) {
    return load.createReadingSources(context);
  }

  @Override
  public List<PartitionSource> createFeederEventSources(WorkloadContext context) {
    return load.createFeederEventSources(context).stream()
        .<PartitionSource>map(
            source ->
                new DelayedSource(
                    source,
                    context.startMs() + SILENCE_START_MS,
                    context.startMs() + SILENCE_START_MS + silenceMs,
                    Delivery.DEFAULT))
        .toList();
  }
}
