package io.weir.cli.cluster;

import static java.util.Objects.requireNonNullElse;

import io.weir.store.ObjectStores;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code cluster start}. Each is null unless it is given. */
final class SettingsOptions {
  @Option(
      names = "--workers",
      paramLabel = "N",
      description = "Default: 4. A later start adds workers, or drains and stops the last ones.")
  @Nullable Integer workers;

  @Option(names = "--coordinators", paramLabel = "N", description = "1, 3 or 5. Default: 3.")
  @Nullable Integer coordinators;

  @Option(
      names = "--hosts",
      paramLabel = "H",
      description = "Host labels to spread the workers over. Default: --zones, or 1.")
  @Nullable Integer hosts;

  @Option(
      names = "--zones",
      paramLabel = "Z",
      description = "Zones to spread the hosts and the coordinators over. Default: none.")
  @Nullable Integer zones;

  @Option(
      names = "--threads",
      paramLabel = "T",
      description = "Event-loop threads of a worker. Default: cores / workers.")
  @Nullable Integer threads;

  @Option(
      names = "--worker-memory",
      paramLabel = "SIZE",
      description = "The memory of a worker process. Default: 2g.")
  @Nullable String memory;

  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of 10 + N ports. Default: 7400.")
  @Nullable Integer basePort;

  @Option(
      names = "--store",
      paramLabel = "URI",
      description = "The checkpoint store. Default: D/store.")
  @Nullable String store;

  /** Returns the settings of a new cluster. */
  ClusterSettings createSettings() {
    int workerCount = Math.max(1, requireNonNullElse(workers, 4));
    int threadCount = Math.max(1, Runtime.getRuntime().availableProcessors() / workerCount);
    return overrideSettings(
        new ClusterSettings(
            ClusterSettings.FORMAT_VERSION,
            workerCount,
            3,
            1,
            0,
            threadCount,
            "2g",
            7400,
            "store"));
  }

  ClusterSettings overrideSettings(ClusterSettings old) {
    int zoneCount = requireNonNullElse(zones, old.zones());
    return new ClusterSettings(
        ClusterSettings.FORMAT_VERSION,
        requireNonNullElse(workers, old.workers()),
        requireNonNullElse(coordinators, old.coordinators()),
        requireNonNullElse(hosts, Math.max(old.hosts(), zoneCount)),
        zoneCount,
        requireNonNullElse(threads, old.threads()),
        requireNonNullElse(memory, old.workerMemory()),
        requireNonNullElse(basePort, old.basePort()),
        store == null
            ? old.store()
            : ObjectStores.findDirectory(store)
                .map(path -> path.toAbsolutePath().normalize().toString())
                .orElse(store));
  }
}
