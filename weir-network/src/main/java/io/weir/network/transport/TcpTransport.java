package io.weir.network.transport;

import io.weir.api.transport.ByteStream;
import io.weir.api.transport.StreamListener;
import io.weir.api.transport.Transport;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectableChannel;
import java.nio.channels.SelectionKey;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;

/** Streams over TCP. An endpoint is {@code host:port}. */
public final class TcpTransport implements Transport {
  public static final String NAME = "tcp";
  static final int LISTEN_BACKLOG = 4096;

  private final HostResolver resolver = new HostResolver(InetAddress::getByName);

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
    ServerSocketChannel server = ServerSocketChannel.open();
    try {
      server.bind(tcpAddress, LISTEN_BACKLOG).configureBlocking(false);
    } catch (IOException exception) {
      server.close();
      throw new IOException(
          "cannot listen on "
              + tcpAddress.getHostString()
              + ":"
              + tcpAddress.getPort()
              + ": "
              + exception.getMessage(),
          exception);
    }
    return new SocketListener(
        tcpAddress.getHostString() + ":" + server.socket().getLocalPort(),
        server,
        TcpStream::new,
        null);
  }

  @Override
  public ByteStream openStream(String endpoint) throws IOException {
    int separator = endpoint.lastIndexOf(':');
    var address =
        new InetSocketAddress(
            resolver.resolveHost(endpoint.substring(0, separator)),
            Integer.parseInt(endpoint.substring(separator + 1)));
    var stream = new TcpStream(SocketChannel.open());
    try {
      stream.socket.connect(address);
    } catch (IOException exception) {
      stream.close();
      throw exception;
    }
    return stream;
  }

  private static final class TcpStream implements ByteStream {
    final SocketChannel socket;

    TcpStream(SocketChannel socket) throws IOException {
      this.socket = socket;
      socket.setOption(StandardSocketOptions.TCP_NODELAY, true).configureBlocking(false);
    }

    @Override
    public SelectableChannel getChannel() {
      return socket;
    }

    @Override
    public int getInterestOps(boolean writing) {
      return socket.isConnectionPending()
          ? SelectionKey.OP_CONNECT
          : SelectionKey.OP_READ | (writing ? SelectionKey.OP_WRITE : 0);
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
      return socket.finishConnect() ? socket.read(target) : 0;
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
      return socket.finishConnect() ? socket.write(source) : 0;
    }

    @Override
    public boolean isOpen() {
      return socket.isOpen();
    }

    @Override
    public void close() throws IOException {
      socket.close();
    }
  }
}
