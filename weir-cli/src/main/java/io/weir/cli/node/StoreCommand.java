package io.weir.cli.node;

import io.weir.api.store.ObjectStore;
import io.weir.coordinator.membership.ClusterIdentity;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Commands on a cluster's store. */
@Command(name = "store", description = "Assign a store to another cluster.")
public final class StoreCommand {
  @Command(
      name = "adopt",
      description =
          "Assign a stopped cluster's store and jobs to new coordinators, which start with empty data directories.")
  void adoptStore(
      @Option(
              names = "--store",
              required = true,
              paramLabel = "URI",
              description = "An existing directory or a store URI.")
          String location,
      @Option(
              names = "--coordinator-ids",
              required = true,
              split = ",",
              paramLabel = "ID",
              description = "The ids of all new coordinators.")
          Set<String> coordinatorIds)
      throws IOException, InterruptedException {
    try (ObjectStore store = ObjectStores.openStore(location)) {
      ClusterIdentity.adoptStore(store, coordinatorIds, Thread::sleep);
    }
    System.out.println(
        "the store is adopted: start coordinators "
            + String.join(", ", coordinatorIds)
            + " with empty data directories");
  }
}
