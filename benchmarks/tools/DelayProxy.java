import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;

/**
 * Forwards HTTP/1.1 connections on loopback, and delays each request by an independent log-normal
 * time. Each second it prints the epoch second, the PUT count and the bytes of all requests.
 *
 * <p>Arguments: PORT SERVER_PORT P50_MILLIS P99_MILLIS [MB_PER_SECOND of one connection]
 */
public final class DelayProxy {
  private static final double NORMAL_P99 = 2.3263;
  private static final long BURST_NANOS = 1_000_000;
  private static final LongAdder PUT_COUNT = new LongAdder();
  private static final LongAdder REQUEST_BYTES = new LongAdder();

  private interface ChunkListener {
    void handleChunk(byte[] bytes, int length) throws InterruptedException;
  }

  public static void main(String[] arguments) throws IOException {
    double medianMillis = Double.parseDouble(arguments[2]);
    double sigma =
        medianMillis == 0
            ? 0
            : Math.log(Double.parseDouble(arguments[3]) / medianMillis) / NORMAL_P99;
    double nanosPerByte = arguments.length > 4 ? 1000 / Double.parseDouble(arguments[4]) : 0;
    Thread.startVirtualThread(DelayProxy::printCounters);
    InetAddress loopback = InetAddress.getLoopbackAddress();
    try (var listener = new ServerSocket(Integer.parseInt(arguments[0]), 4096, loopback)) {
      while (true) {
        Socket client = listener.accept();
        var server = new Socket(loopback, Integer.parseInt(arguments[1]));
        var betweenRequests = new AtomicBoolean(true);
        startCopy(server, client, nanosPerByte, (_, _) -> betweenRequests.set(true));
        startCopy(
            client,
            server,
            nanosPerByte,
            (bytes, length) -> {
              REQUEST_BYTES.add(length);
              if (betweenRequests.getAndSet(false)) {
                PUT_COUNT.add(bytes[0] == 'P' && bytes[1] == 'U' ? 1 : 0);
                double factor = Math.exp(sigma * ThreadLocalRandom.current().nextGaussian());
                Thread.sleep(Duration.ofNanos((long) (1e6 * medianMillis * factor)));
              }
            });
      }
    }
  }

  private static void startCopy(
      Socket source, Socket target, double nanosPerByte, ChunkListener listener) {
    Thread.startVirtualThread(
        () -> {
          try (source;
              target) {
            target.setTcpNoDelay(true);
            InputStream input = source.getInputStream();
            var bytes = new byte[65536];
            long dueNanos = System.nanoTime();
            for (int length = input.read(bytes); length > 0; length = input.read(bytes)) {
              listener.handleChunk(bytes, length);
              dueNanos =
                  Math.max(dueNanos, System.nanoTime() - BURST_NANOS)
                      + (long) (length * nanosPerByte);
              Thread.sleep(Duration.ofNanos(dueNanos - System.nanoTime()));
              target.getOutputStream().write(bytes, 0, length);
            }
          } catch (IOException | InterruptedException _) {
            // One side has closed the connection.
          }
        });
  }

  private static void printCounters() {
    try {
      while (true) {
        Thread.sleep(1000 - System.currentTimeMillis() % 1000);
        System.out.printf(
            "%d %d %d%n",
            System.currentTimeMillis() / 1000,
            PUT_COUNT.sumThenReset(),
            REQUEST_BYTES.sumThenReset());
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
  }
}
