package io.weir.flowcheck.transport;

import io.weir.api.transport.ByteStream;
import io.weir.api.transport.StreamListener;
import io.weir.api.transport.Transport;
import io.weir.flowcheck.job.RunDirectory;
import io.weir.network.transport.TcpTransport;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.SelectableChannel;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * The transport {@code tcp} with a {@link FaultProxy} in front of each listener. The proxy's flags
 * are in the worker's working directory.
 */
public final class FaultyTcpTransport implements Transport {
  public static final String NAME = "faulty-tcp";

  /** The file to which each proxy appends the time of each reset. */
  public static final String RESET_TIMES = "reset-times";

  private final Transport tcp = new TcpTransport();

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public boolean isHostLocal() {
    return false;
  }

  @Override
  public StreamListener openListener(InetSocketAddress tcpAddress) throws IOException {
    StreamListener listener = tcp.openListener(new InetSocketAddress(tcpAddress.getAddress(), 0));
    int port = Integer.parseInt(listener.getEndpoint().replaceAll(".*:", ""));
    var proxy =
        new FaultProxy(
            new InetSocketAddress(tcpAddress.getAddress(), port), new RunDirectory(Path.of("")));
    return new StreamListener() {
      @Override
      public String getEndpoint() {
        return tcpAddress.getHostString() + ":" + proxy.getPort();
      }

      @Override
      public SelectableChannel getChannel() {
        return listener.getChannel();
      }

      @Override
      public @Nullable ByteStream acceptStream() throws IOException {
        return listener.acceptStream();
      }

      @Override
      public void close() throws IOException {
        proxy.close();
        listener.close();
      }
    };
  }

  @Override
  public ByteStream openStream(String endpoint) throws IOException {
    return tcp.openStream(endpoint);
  }
}
