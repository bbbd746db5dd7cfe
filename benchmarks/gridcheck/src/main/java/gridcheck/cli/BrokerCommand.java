package gridcheck.cli;

import gridcheck.kafka.Broker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "broker",
    description = "Run a Kafka broker in the foreground, until SIGTERM or SIGINT.")
final class BrokerCommand implements Callable<Integer> {
  @Option(
      names = "--directory",
      required = true,
      description = "Data directory, created if absent.")
  private Path directory;

  @Option(
      names = "--port",
      required = true,
      split = ",",
      description =
          "Client port. With --members, several ports run that many brokers in this process.")
  private List<Integer> ports;

  @Option(names = "--host", description = "Address to bind and advertise.")
  private String host = "127.0.0.1";

  @Option(
      names = "--controller-port",
      description = "KRaft controller port, on loopback. Default: port + 1.")
  private Integer controllerPort;

  @Option(
      names = "--members",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "All brokers of a replicated cluster, this one included, in one order for all.")
  private List<String> members;

  @Option(names = "--kafka-defaults", description = "Omit the tuning for benchmarks.")
  private boolean kafkaDefaults;

  @Option(
      names = "--setting",
      paramLabel = "NAME=VALUE",
      description = "A Kafka setting. Repeatable.")
  private Map<String, String> overrides = new HashMap<>();

  @Override
  public Integer call() throws ExecutionException, InterruptedException {
    if (ports.size() > 1 && members == null) {
      throw new IllegalArgumentException("ports=" + ports + " need --members");
    }
    var brokers = new ArrayList<Broker>();
    // A member's start waits for a majority of the controllers.
    try (var threads = Executors.newCachedThreadPool()) {
      for (Future<Broker> start :
          ports.stream().map(port -> threads.submit(() -> startBroker(port))).toList()) {
        brokers.add(start.get());
      }
    }
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  brokers.forEach(Broker::close);
                  printStatus("stopped");
                }));
    printStatus("ready");
    brokers.forEach(Broker::waitForShutdown);
    return 0;
  }

  private Broker startBroker(int port) throws IOException {
    var settings = new HashMap<>(createSettings(port));
    settings.putAll(overrides);
    return new Broker(
        ports.size() == 1 ? directory : directory.resolve("port-" + port),
        settings,
        !kafkaDefaults);
  }

  private Map<String, String> createSettings(int port) {
    if (members == null) {
      return Broker.createListenerSettings(
          host, port, controllerPort != null ? controllerPort : port + 1);
    }
    String address = host + ":" + port;
    if (!members.contains(address)) {
      throw new IllegalArgumentException("members=" + members + " lacks address=" + address);
    }
    return Broker.createMemberSettings(members, members.indexOf(address));
  }

  private void printStatus(String status) {
    new Summary(true)
        .addField("status", status)
        .addField(
            "bootstrap_servers",
            ports.stream().map(port -> host + ":" + port).collect(Collectors.joining(",")))
        .addField("pid", ProcessHandle.current().pid())
        .printLine();
  }
}
