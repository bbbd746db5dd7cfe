package gridcheck.workload.measured;

import gridcheck.workload.Delivery;
import gridcheck.workload.PartitionSource;
import gridcheck.workload.WorkloadContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The measured load, with one {@code readings} partition silent from second 30 until 60 s before
 * the end. Its backlog is then written in one transaction, so that it becomes visible at once.
 */
public final class PartitionBacklogLoad extends MeasuredLoad {
  private static final int PARTITION = 7;
  private static final long LEAD_MS = 30_000;
  private static final long RECOVERY_MS = 60_000;

  @Override
  public List<PartitionSource> createReadingSources(WorkloadContext context) {
    var sources = new ArrayList<>(super.createReadingSources(context));
    sources.set(
        PARTITION,
        new DelayedSource(
            sources.get(PARTITION),
            context.startMs() + LEAD_MS,
            context.getEndMs() - RECOVERY_MS,
            new Delivery(Map.of(), Delivery.Transaction.COMMITTED)));
    return sources;
  }

  @Override
  public boolean isPartitionDelayed(int partition) {
    return partition == PARTITION;
  }
}
