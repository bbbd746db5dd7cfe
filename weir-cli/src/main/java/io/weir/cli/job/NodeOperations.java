package io.weir.cli.job;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.cli.cluster.ClusterTarget;
import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.http.JsonFormat;
import io.weir.http.status.WorkerStatus;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The subcommands of {@code worker} and {@code coordinator} that call a running cluster. */
@SuppressWarnings("NullAway.Init")
public final class NodeOperations {
  private NodeOperations() {}

  /** {@code weir worker list}. */
  @Command(name = "list", description = "List the workers that the leader knows.")
  public static final class ListWorkers implements Callable<Integer> {
    @Mixin ClusterTarget target;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
      JsonNode workers = target.createClient().getJson("/api/workers");
      System.out.print(
          json
              ? workers + "\n"
              : StatusText.formatWorkers(
                  List.of(JsonFormat.MAPPER.treeToValue(workers, WorkerStatus[].class))));
      return 0;
    }
  }

  /** {@code weir worker drain}. */
  @Command(
      name = "drain",
      description =
          "Move all tasks off workers. They get none until worker undrain or their next start.")
  public static final class Drain implements Callable<Integer> {
    @Mixin ClusterTarget target;

    @Parameters(paramLabel = "ID", arity = "1..*")
    List<String> ids;

    @Override
    public Integer call() throws IOException {
      target.createClient().setDrained(ids, true);
      System.out.println("drained " + String.join(", ", ids));
      return 0;
    }
  }

  /** {@code weir worker undrain}. */
  @Command(name = "undrain", description = "Let drained or slow workers take tasks again.")
  public static final class Undrain implements Callable<Integer> {
    @Mixin ClusterTarget target;

    @Parameters(paramLabel = "ID", arity = "1..*")
    List<String> ids;

    @Override
    public Integer call() throws IOException {
      target.createClient().setDrained(ids, false);
      System.out.println(String.join(", ", ids) + " can take tasks");
      return 0;
    }
  }

  /** {@code weir coordinator list}. */
  @Command(
      name = "list",
      description = "List the replicas, and whether each has caught up with the leader.")
  public static final class ListReplicas implements Callable<Integer> {
    @Mixin ClusterTarget target;

    @Option(names = "--json", description = "Print JSON.")
    boolean json;

    @Override
    public Integer call() throws IOException {
      List<ReplicaStatus> replicas = target.createClient().listReplicas();
      System.out.print(
          json
              ? JsonFormat.MAPPER.writeValueAsString(replicas) + "\n"
              : StatusText.formatReplicas(replicas));
      return 0;
    }
  }
}
