package io.weir.cli.node;

import static java.util.Objects.requireNonNull;

import io.weir.api.store.ObjectStore;
import io.weir.cli.job.NodeOperations;
import io.weir.cli.process.LogRotation;
import io.weir.cli.process.MemoryPlan;
import io.weir.cli.process.ProcessUmask;
import io.weir.cli.process.TerminationSignal;
import io.weir.coordinator.leader.Coordinator;
import io.weir.coordinator.leader.ReplicaWarmUp;
import io.weir.coordinator.membership.Membership;
import io.weir.coordinator.membership.NodeCollector;
import io.weir.coordinator.membership.SameStoreNetwork;
import io.weir.coordinator.raft.RatisLog;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.ReplicatedState;
import io.weir.http.ApiClient;
import io.weir.http.ApiServer;
import io.weir.http.LeaderControl;
import io.weir.network.Binding;
import io.weir.network.ClusterSecret;
import io.weir.network.NodeNetwork;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.store.ObjectStores;
import io.weir.store.PrivateFiles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Assembles a coordinator process. */
@Command(
    name = "coordinator",
    description = "Run a coordinator in the foreground, or list the replicas.",
    subcommands = NodeOperations.ListReplicas.class)
public final class CoordinatorCommand {
  private static final List<String> STORE_DIRECTORIES =
      List.of("coordinator", "jars", "jobs", "savepoints");

  /** Below the time after which {@code cluster stop} kills a node. */
  private static final long STOP_TIMEOUT_SECONDS = 2;

  @Command(
      name = "run",
      description = "Run the replica --id of --coordinators. It serves HTTP on the next port.")
  void runCoordinator(
      @Mixin NodeOptions options,
      @Option(
              names = "--listen",
              paramLabel = "HOST:PORT",
              description = "The local address. Default: this id's entry of --coordinators.")
          @Nullable String listen,
      @Option(
              names = "--coordinator-memory",
              paramLabel = "SIZE",
              defaultValue = MemoryPlan.DEFAULT_COORDINATOR_SIZE,
              description = "The memory of the whole process. Default: ${DEFAULT-VALUE}.")
          String memory)
      throws IOException, InterruptedException {
    if (options.printJvmOptions) {
      MemoryPlan.parseSize(memory).getCoordinatorOptions().forEach(System.out::println);
      return;
    }
    NodeOptions.prepareProcess();
    String entry = options.coordinators.get(options.id);
    InetSocketAddress address = options.parseListenAddress(listen == null ? entry : listen);
    // The name of a starting container may not resolve yet.
    InetSocketAddress advertised =
        listen == null ? options.parseAdvertisedAddress(entry) : options.parseOwnEntry();
    ClusterSecret secret = options.readSecret();
    SSLContext tlsContext = options.loadTlsContext();
    ApiClient peers = ApiClient.forAddresses(options.coordinators.values(), secret, tlsContext);
    ProcessUmask.restrictNewFiles();
    Path logDirectory = PrivateFiles.createDirectory(options.dataDirectory.resolve("raft"));
    ClusterStore clusterStore = joinCluster(options, secret, peers, logDirectory);
    ObjectStore store = clusterStore.store();
    var scheduler = new ThreadScheduler(options.id, 1);
    var network =
        new NodeNetwork(
            options.id,
            options.id,
            options.getZone(),
            new Binding(address, advertised, false),
            clusterStore.deriveNodeSecret(secret),
            false,
            tlsContext);
    SameStoreNetwork verifiedNetwork = SameStoreNetwork.announceProcess(network, store, scheduler);
    var state = new ReplicatedState();
    var log =
        RatisLog.openLog(
            scheduler, verifiedNetwork, options.getCoordinators(), logDirectory, store, state);
    var jobStore = new JobStore(store);
    new ReplicaWarmUp(scheduler, state, jobStore).scheduleRound();
    new NodeCollector(
            verifiedNetwork,
            store,
            scheduler,
            options.coordinators.keySet(),
            () -> log.getLeaderTerm() != 0)
        .scheduleRound();
    var coordinator =
        new Coordinator(new Coordinator.Services(scheduler, verifiedNetwork, log, state, jobStore));
    TerminationSignal.runBeforeExit(
        () ->
            coordinator
                .stopLeading()
                .completeOnTimeout(false, STOP_TIMEOUT_SECONDS, TimeUnit.SECONDS)
                .join());
    network.startNetwork();
    new ApiServer(
            new LeaderControl(options.id, coordinator, log::listReplicas, store, options.store),
            store,
            secret,
            peers)
        .startServer(
            new InetSocketAddress(address.getAddress(), address.getPort() + 1), tlsContext);
    options.logStart("coordinator", address);
    LogRotation.rotateUntilExit();
  }

  private static ClusterStore joinCluster(
      NodeOptions options, ClusterSecret secret, ApiClient peers, Path logDirectory)
      throws IOException, InterruptedException {
    var settings =
        new Membership.Settings(
            options.id,
            options.coordinators.keySet(),
            requireNonNull(options.coordinators.get(options.id)),
            secret.createProof("store"),
            proof -> secret.verifyProof("store", proof),
            logDirectory);
    var membership = new Membership(settings, peers::isAnyHealthy, Thread::sleep);
    ObjectStore store = ObjectStores.openStore(options.store);
    ClusterStore clusterStore = ClusterStore.bindStore(store, membership.joinCluster(store));
    clusterStore.startMonitor(
        Membership.RENEWAL_INTERVAL,
        new CoordinatorCheck(
            System::nanoTime,
            _ -> membership.answerChallenge(store),
            verified -> {
              ClusterStore.verifyStore(verified);
              // The verified store would read the identity again for the absent challenge.
              membership.renewRegistration(store);
            }));
    // Release 0.1.0 created its files with the default mode.
    ObjectStores.findDirectory(options.store)
        .ifPresent(
            root ->
                STORE_DIRECTORIES.forEach(name -> PrivateFiles.restrictTree(root.resolve(name))));
    return clusterStore;
  }
}
