package io.weir.cli.node;

import io.weir.cli.cluster.CredentialOptions;
import io.weir.cli.process.LogFormat;
import io.weir.network.ClusterSecret;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.Security;
import java.util.List;
import java.util.Map;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of a node that runs in the foreground. */
@SuppressWarnings("NullAway.Init")
final class NodeOptions {
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeOptions.class);

  @Option(names = "--id", required = true, description = "This node's id, unique in the cluster.")
  String id;

  @Option(
      names = "--coordinators",
      required = true,
      split = ",",
      paramLabel = "ID=HOST:PORT",
      description = "All coordinators.")
  Map<String, String> coordinators;

  @Option(
      names = "--secret-file",
      required = true,
      description = "A file with the cluster secret, at least 32 characters.")
  Path secretFile;

  @Option(
      names = "--store",
      required = true,
      description =
          "The checkpoint store: an existing directory that all nodes share, or a URI such as s3://BUCKET/PREFIX.")
  String store;

  @Option(names = "--data-directory", required = true, description = "This node's local directory.")
  Path dataDirectory;

  @Option(
      names = "--zone",
      paramLabel = "NAME",
      description = "Equal for nodes that can fail together, such as an availability zone's.")
  private @Nullable String zone;

  @Mixin private CredentialOptions credentials;

  @Option(
      names = "--allow-plaintext",
      description = "Listen beyond loopback. Connections are authenticated but not encrypted.")
  boolean allowPlaintext;

  @Option(names = "--print-jvm-options", hidden = true)
  boolean printJvmOptions;

  /**
   * Configures logging and uncaught exceptions. A node that has hit a bug ends, since the cluster
   * recovers from that and not from a node that continues half alive.
   */
  static void prepareProcess() {
    LogFormat.configureLogging();
    // A replaced node keeps its name and can have another IP address. The defaults are 30 and 10 s.
    Security.setProperty("networkaddress.cache.ttl", "1");
    Security.setProperty("networkaddress.cache.negative.ttl", "1");
    // During an outage of the name server, the last address stays in use.
    Security.setProperty("networkaddress.cache.stale.ttl", "3600");
    Thread.setDefaultUncaughtExceptionHandler(
        (thread, failure) -> {
          LOGGER.error("thread={} failed, so the process ends", thread.getName(), failure);
          Runtime.getRuntime().halt(70);
        });
  }

  void logStart(String role, InetSocketAddress address) {
    LOGGER.info(
        "{} id={} listens on address={}:{} tls={}",
        role,
        id,
        address.getHostString(),
        address.getPort(),
        credentials.usesTls());
  }

  String getZone() {
    if (zone != null && !zone.matches("[A-Za-z0-9._-]{1,63}")) {
      throw new IllegalArgumentException(
          "--zone=" + zone + " must have 1 to 63 letters, digits, dots, hyphens or underscores");
    }
    return zone == null ? NodeAddress.NO_ZONE : zone;
  }

  ClusterSecret readSecret() throws IOException {
    return credentials.readSecret(secretFile);
  }

  @Nullable SSLContext loadTlsContext() throws IOException {
    return credentials.loadTlsContext(secretFile);
  }

  List<NodeAddress> getCoordinators() {
    return coordinators.entrySet().stream()
        .map(
            entry ->
                new NodeAddress(entry.getKey(), 0, entry.getKey(), Map.of("tcp", entry.getValue())))
        .toList();
  }

  /** Parses the address of the socket, and checks that its connections are protected. */
  InetSocketAddress parseListenAddress(@Nullable String text) {
    InetSocketAddress address = resolveAddress(text);
    if (!address.getAddress().isLoopbackAddress() && !credentials.usesTls() && !allowPlaintext) {
      throw new IllegalArgumentException(
          "address="
              + text
              + " is not loopback: pass --tls-key-store, or --allow-plaintext on a trusted network");
    }
    return address;
  }

  /** Parses the address that peers connect to. */
  InetSocketAddress parseAdvertisedAddress(@Nullable String text) {
    InetSocketAddress address = resolveAddress(text);
    if (address.getAddress().isAnyLocalAddress()) {
      throw new IllegalArgumentException(
          "address="
              + text
              + " must name this machine as its peers reach it: in --advertise for a worker, and in --coordinators for a coordinator");
    }
    return address;
  }

  /** Returns this coordinator's entry of {@code --coordinators}, without resolving its host. */
  InetSocketAddress parseOwnEntry() {
    return parseAddress(coordinators.get(id));
  }

  private InetSocketAddress resolveAddress(@Nullable String text) {
    InetSocketAddress parsed = parseAddress(text);
    var address = new InetSocketAddress(parsed.getHostString(), parsed.getPort());
    if (address.isUnresolved()) {
      throw new IllegalArgumentException("cannot resolve the host of address=" + text);
    }
    return address;
  }

  private InetSocketAddress parseAddress(@Nullable String text) {
    if (text == null || !text.matches(".+:[0-9]{1,5}")) {
      throw new IllegalArgumentException(
          "the address of " + id + " is " + text + ", not HOST:PORT");
    }
    int separator = text.lastIndexOf(':');
    return InetSocketAddress.createUnresolved(
        text.substring(0, separator), Integer.parseInt(text.substring(separator + 1)));
  }
}
