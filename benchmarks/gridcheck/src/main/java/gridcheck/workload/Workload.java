package gridcheck.workload;

import java.util.List;

/**
 * Generates the input of a run. An implementation needs a public constructor without parameters,
 * and its records must depend on the {@link WorkloadContext} alone.
 */
public interface Workload {
  /** Returns one source for each of the 64 {@code readings} partitions. */
  List<PartitionSource> createReadingSources(WorkloadContext context);

  /** Returns one source for each of the 8 {@code feeder-events} partitions. */
  List<PartitionSource> createFeederEventSources(WorkloadContext context);

  /**
   * Returns whether the workload delays this {@code readings} partition on purpose. It then has its
   * own writer thread, and its alerts and acknowledgments count for no delay.
   */
  default boolean isPartitionDelayed(int partition) {
    return false;
  }
}
