package io.weir.cli.node;

import io.weir.network.Binding;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a worker listens, and how its peers reach it. */
@SuppressWarnings("NullAway.Init")
final class WorkerAddressOptions {
  private static final int MAX_PORT = 65_535;

  @Option(
      names = "--listen",
      required = true,
      paramLabel = "HOST:PORT",
      description = "The local address.")
  private String listen;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address that peers reach this worker at. Default: --listen.")
  private @Nullable String advertise;

  @Option(
      names = "--host-label",
      paramLabel = "LABEL",
      description = "Equal for the workers of one machine. Default: the advertised host.")
  private @Nullable String hostLabel;

  @Option(
      names = "--no-shm",
      description = "Use TCP also within the machine, as containers without a common /dev/shm do.")
  private boolean withoutSharedMemory;

  @Option(
      names = "--http-port",
      paramLabel = "PORT",
      description = "Serve /health, /ready and /metrics on this port of --listen's host.")
  private @Nullable Integer httpPort;

  Binding createBinding(NodeOptions options) {
    InetSocketAddress advertised =
        options.parseAdvertisedAddress(advertise == null ? listen : advertise);
    return new Binding(options.parseListenAddress(listen), advertised, !withoutSharedMemory);
  }

  String getHostLabel(Binding binding) {
    return hostLabel == null ? binding.advertisedAddress().getHostString() : hostLabel;
  }

  @Nullable InetSocketAddress findHttpAddress(Binding binding) {
    if (httpPort != null && (httpPort < 1 || httpPort > MAX_PORT)) {
      throw new IllegalArgumentException("--http-port=" + httpPort + " is outside 1.." + MAX_PORT);
    }
    return httpPort == null
        ? null
        : new InetSocketAddress(binding.listenAddress().getAddress(), httpPort);
  }
}
