package io.weir.cli.cluster;

import io.weir.cli.process.MemoryPlan;
import java.util.List;

/**
 * The stored settings of a cluster on one machine.
 *
 * @param zones 0 if the nodes declare no zone
 */
record ClusterSettings(
    int formatVersion,
    int workers,
    int coordinators,
    int hosts,
    int zones,
    int threads,
    String workerMemory,
    int basePort,
    String store) {
  static final int FORMAT_VERSION = 1;

  /** The ports from {@code basePort} that coordinators may use, two each. */
  static final int COORDINATOR_PORT_COUNT = 10;

  ClusterSettings {
    if (formatVersion != FORMAT_VERSION) {
      throw new IllegalArgumentException(
          "cluster.json has format_version="
              + formatVersion
              + ", and this release reads "
              + FORMAT_VERSION);
    }
    if (workers < 1 || hosts < 1 || threads < 1 || !List.of(1, 3, 5).contains(coordinators)) {
      throw new IllegalArgumentException(
          "--workers=%d, --hosts=%d and --threads=%d must be at least 1, and --coordinators=%d must be 1, 3 or 5"
              .formatted(workers, hosts, threads, coordinators));
    }
    if (zones < 0 || zones > hosts) {
      throw new IllegalArgumentException(
          "--zones=%d must be from 0 to --hosts=%d, since a host lies in one zone"
              .formatted(zones, hosts));
    }
    if (basePort < 1 || (long) basePort + COORDINATOR_PORT_COUNT + workers > 65_536) {
      throw new IllegalArgumentException(
          "--base-port=" + basePort + " leaves no valid ports for " + workers + " workers");
    }
    MemoryPlan.parseSize(workerMemory);
  }
}
