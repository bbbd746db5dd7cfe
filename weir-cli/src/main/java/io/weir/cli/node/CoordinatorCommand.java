package io.weir.cli.node;

import io.weir.api.store.ObjectStore;
import io.weir.cli.job.NodeOperations;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.raft.RatisLog;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.http.ApiClient;
import io.weir.http.ApiServer;
import io.weir.http.LeaderControl;
import io.weir.network.ClusterSecret;
import io.weir.network.NodeNetwork;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import javax.net.ssl.SSLContext;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Assembles a coordinator process. */
@Command(
    name = "coordinator",
    description = "Run a coordinator in the foreground, or list the replicas.",
    subcommands = NodeOperations.ListReplicas.class)
public final class CoordinatorCommand {
  @Command(
      name = "run",
      description = "Run the replica --id of --coordinators. It serves HTTP on the next port.")
  void runCoordinator(@Mixin NodeOptions options) throws IOException, InterruptedException {
    if (options.printJvmOptions) {
      MemoryPlan.getCoordinatorOptions().forEach(System.out::println);
      return;
    }
    NodeOptions.prepareProcess();
    InetSocketAddress address = options.parseListenAddress(options.coordinators.get(options.id));
    ClusterSecret secret = options.readSecret();
    ObjectStore store = ObjectStores.openStore(options.store);
    var scheduler = new ThreadScheduler(options.id, 1);
    SSLContext tlsContext = options.loadTlsContext();
    var network = new NodeNetwork(options.id, options.id, address, secret, false, tlsContext);
    var state = new ReplicatedState();
    var log =
        RatisLog.openLog(
            scheduler,
            network,
            options.getCoordinators(),
            Files.createDirectories(options.dataDirectory.resolve("raft")),
            store,
            state);
    var coordinator =
        new Coordinator(
            new Coordinator.Services(scheduler, network, log, state, new JobStore(store)));
    network.startNetwork();
    new ApiServer(
            new LeaderControl(coordinator, log::listReplicas, options.store),
            store,
            secret,
            ApiClient.forAddresses(options.coordinators.values(), secret, tlsContext))
        .startServer(
            new InetSocketAddress(address.getAddress(), address.getPort() + 1), tlsContext);
    options.logStart("coordinator", address);
    LogRotation.rotateUntilExit();
  }
}
