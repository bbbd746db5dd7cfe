import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.locks.LockSupport;

/**
 * Forwards TCP connections on loopback, and delays each direction by half a round trip without
 * limiting its bandwidth.
 *
 * <p>Arguments: ROUND_TRIP_MILLIS PORT:SERVER_PORT...
 */
public final class RoundTripProxy {
  private static final int MAX_QUEUED_SEGMENTS = 256;

  /** An empty segment ends the stream. */
  private record Segment(long dueNanos, byte[] bytes) {}

  private final long delayNanos;

  private RoundTripProxy(double roundTripMillis) {
    delayNanos = (long) (roundTripMillis * 1e6 / 2);
  }

  public static void main(String[] arguments) throws IOException {
    var proxy = new RoundTripProxy(Double.parseDouble(arguments[0]));
    for (String route : Arrays.copyOfRange(arguments, 1, arguments.length)) {
      int[] ports = Arrays.stream(route.split(":")).mapToInt(Integer::parseInt).toArray();
      var listener = new ServerSocket(ports[0], 4096, InetAddress.getLoopbackAddress());
      Thread.ofPlatform().start(() -> proxy.acceptConnections(listener, ports[1]));
    }
  }

  private void acceptConnections(ServerSocket listener, int serverPort) {
    while (true) {
      try {
        Socket client = listener.accept();
        try {
          var server = new Socket(InetAddress.getLoopbackAddress(), serverPort);
          startCopy(client, server);
          startCopy(server, client);
        } catch (IOException _) {
          client.close();
        }
      } catch (IOException exception) {
        System.err.println(exception);
      }
    }
  }

  private void startCopy(Socket source, Socket target) {
    var segments = new ArrayBlockingQueue<Segment>(MAX_QUEUED_SEGMENTS);
    Thread.ofPlatform().start(() -> readSegments(source, segments));
    Thread.ofPlatform().start(() -> writeSegments(segments, target));
  }

  private void readSegments(Socket source, BlockingQueue<Segment> segments) {
    var buffer = new byte[256 * 1024];
    try {
      for (int length; (length = source.getInputStream().read(buffer)) > 0; ) {
        segments.put(new Segment(System.nanoTime() + delayNanos, Arrays.copyOf(buffer, length)));
      }
    } catch (IOException | InterruptedException _) {
      // One side has closed the connection.
    }
    segments.offer(new Segment(0, new byte[0]));
  }

  private static void writeSegments(BlockingQueue<Segment> segments, Socket target) {
    try (target) {
      target.setTcpNoDelay(true);
      for (Segment segment; (segment = segments.take()).bytes().length > 0; ) {
        while (System.nanoTime() < segment.dueNanos()) {
          LockSupport.parkNanos(segment.dueNanos() - System.nanoTime());
        }
        target.getOutputStream().write(segment.bytes());
      }
    } catch (IOException | InterruptedException _) {
      // One side has closed the connection.
    }
  }
}
