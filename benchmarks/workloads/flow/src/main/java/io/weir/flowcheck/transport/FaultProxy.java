package io.weir.flowcheck.transport;

import io.weir.flowcheck.job.RunDirectory;
import io.weir.flowcheck.job.RunDirectory.Flag;
import io.weir.flowcheck.job.RunDirectory.FlagReader;
import java.io.Closeable;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;

/**
 * Forwards TCP connections. Under {@code DELAY_CONNECTIONS} it delays what the connecting side
 * sends. Under {@code RESET_CONNECTIONS} it resets each connection once a second, and drops the
 * bytes that it has just read.
 */
final class FaultProxy implements Closeable {
  private static final Duration DELAY = Duration.ofSeconds(2);
  private static final Duration RESET_INTERVAL = Duration.ofSeconds(1);
  private static final int BUFFER_BYTES = 64 * 1024;

  /** Bytes that are due at {@code dueTime}. No bytes mark the end of the stream. */
  @SuppressWarnings("ArrayRecordComponent")
  private record Segment(Instant dueTime, byte[] bytes) {}

  /** One direction's loop. */
  private interface Transfer {
    void transferBytes() throws IOException, InterruptedException;
  }

  private final InetSocketAddress target;
  private final RunDirectory directory;
  private final ServerSocket server;

  FaultProxy(InetSocketAddress target, RunDirectory directory) throws IOException {
    this.target = target;
    this.directory = directory;
    server = new ServerSocket(0, 0, target.getAddress());
    startTransfer(
        () -> {
          while (!server.isClosed()) {
            forwardConnection(server.accept());
          }
        },
        server);
  }

  int getPort() {
    return server.getLocalPort();
  }

  @Override
  public void close() throws IOException {
    server.close();
  }

  private void forwardConnection(Socket client) throws IOException {
    var upstream = new Socket(target.getAddress(), target.getPort());
    for (Socket socket : new Socket[] {client, upstream}) {
      socket.setTcpNoDelay(true);
      // Closing a socket with a linger time of 0 sends RST.
      socket.setSoLinger(true, 0);
    }
    var segments = new LinkedBlockingQueue<Segment>();
    startTransfer(() -> readSegments(client, segments), client);
    startTransfer(() -> writeSegments(segments, upstream), upstream);
    startTransfer(() -> upstream.getInputStream().transferTo(client.getOutputStream()), client);
  }

  private void readSegments(Socket client, BlockingQueue<Segment> segments) throws IOException {
    FlagReader delay = directory.createReader(Flag.DELAY_CONNECTIONS);
    FlagReader reset = directory.createReader(Flag.RESET_CONNECTIONS);
    Instant resetTime = Instant.now().plus(RESET_INTERVAL);
    var buffer = new byte[BUFFER_BYTES];
    try {
      for (int count; (count = client.getInputStream().read(buffer)) > 0; ) {
        Instant now = Instant.now();
        if (reset.isSet() && now.isAfter(resetTime)) {
          directory.appendNumber(FaultyTcpTransport.RESET_TIMES, now.toEpochMilli());
          return;
        }
        segments.add(
            new Segment(delay.isSet() ? now.plus(DELAY) : now, Arrays.copyOf(buffer, count)));
      }
    } finally {
      segments.add(new Segment(Instant.now(), new byte[0]));
    }
  }

  private static void writeSegments(BlockingQueue<Segment> segments, Socket upstream)
      throws IOException, InterruptedException {
    for (Segment segment = segments.take(); segment.bytes().length > 0; segment = segments.take()) {
      Thread.sleep(Duration.between(Instant.now(), segment.dueTime()));
      upstream.getOutputStream().write(segment.bytes());
    }
  }

  private static void startTransfer(Transfer transfer, Closeable socket) {
    Thread.ofPlatform()
        .daemon()
        .start(
            () -> {
              try (socket) {
                transfer.transferBytes();
              } catch (IOException | InterruptedException _) {
                // A reset ends all transfers of its connection.
              }
            });
  }
}
