package gridcheck.cli;

import gridcheck.kafka.Broker;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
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

  @Option(names = "--port", required = true, description = "Client port.")
  private Integer port;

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
  public Integer call() throws IOException {
    var settings = new HashMap<>(createSettings());
    settings.putAll(overrides);
    Broker broker = new Broker(directory, settings, !kafkaDefaults);
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  broker.close();
                  printStatus("stopped");
                }));
    printStatus("ready");
    broker.waitForShutdown();
    return 0;
  }

  private Map<String, String> createSettings() {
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
        .addField("bootstrap_servers", host + ":" + port)
        .addField("pid", ProcessHandle.current().pid())
        .printLine();
  }
}
