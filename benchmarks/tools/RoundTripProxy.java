import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.Arrays;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;

/**
 * Forwards TCP connections on loopback, and delays each direction by half a round trip without
 * limiting its bandwidth.
 *
 * <p>Arguments: ROUND_TRIP_MILLIS[:P99_MILLIS] ROUTE... A route is PORT:SERVER_PORT, or
 * HOST:SERVER_HOST:PORT. With P99_MILLIS, twice the delay is lognormal, with that median and
 * that 99th percentile.
 */
public final class RoundTripProxy {
  private static final int MAX_QUEUED_SEGMENTS = 256;
  private static final double P99_STANDARD_DEVIATIONS = 2.326;

  /** An empty segment ends the stream. */
  private record Segment(long dueNanos, byte[] bytes) {}

  private final double medianNanos;
  private final double sigma;

  private RoundTripProxy(double roundTripMillis, double p99Millis) {
    medianNanos = roundTripMillis * 1e6 / 2;
    sigma = p99Millis > roundTripMillis ? Math.log(p99Millis / roundTripMillis) / P99_STANDARD_DEVIATIONS : 0;
  }

  public static void main(String[] arguments) throws IOException {
    double[] millis = Arrays.stream(arguments[0].split(":")).mapToDouble(Double::parseDouble).toArray();
    var proxy = new RoundTripProxy(millis[0], millis[millis.length - 1]);
    for (String route : Arrays.copyOfRange(arguments, 1, arguments.length)) {
      InetSocketAddress address = parseAddress(route, 0);
      var listener = new ServerSocket(address.getPort(), 4096, address.getAddress());
      Thread.ofPlatform().start(() -> proxy.acceptConnections(listener, parseAddress(route, 1)));
    }
  }

  /** Returns the proxy's address for {@code index} 0, and the server's for 1. */
  private static InetSocketAddress parseAddress(String route, int index) {
    String[] fields = route.split(":");
    return fields.length == 2
        ? new InetSocketAddress(InetAddress.getLoopbackAddress(), Integer.parseInt(fields[index]))
        : new InetSocketAddress(fields[index], Integer.parseInt(fields[2]));
  }

  private void acceptConnections(ServerSocket listener, InetSocketAddress serverAddress) {
    while (true) {
      try {
        Socket client = listener.accept();
        try {
          var server = new Socket(serverAddress.getAddress(), serverAddress.getPort());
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
        long delayNanos = (long) (medianNanos * Math.exp(sigma * ThreadLocalRandom.current().nextGaussian()));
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
