import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.StoreLayout;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/**
 * Uploads checkpoints one at a time, each from several clients in parallel, and prints how long the
 * slowest upload takes. It alternates between client counts, and reads each last checkpoint back.
 *
 * <p>Arguments: STORE_LOCATION CHECKPOINT_BYTES CLIENT_COUNT...
 */
public final class WriteRounds {
  private static final int ROUND_COUNT = 50;
  private static final int REPEAT_COUNT = 3;
  private static final long INTERVAL_MILLIS = 100;

  private final ExecutorService executor =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().factory());
  private final List<ObjectStore> clients = new ArrayList<>();
  private final String jobId;
  private long checkpointId;

  private WriteRounds(String location, int clientCount) throws IOException {
    jobId = "job-" + clientCount;
    while (clients.size() < clientCount) {
      clients.add(ObjectStores.openStore(location));
    }
  }

  public static void main(String[] arguments) throws Exception {
    var variants = new ArrayList<WriteRounds>();
    for (int index = 2; index < arguments.length; index++) {
      variants.add(new WriteRounds(arguments[0], Integer.parseInt(arguments[index])));
    }
    // The first repetition warms up the JVM, the server and each client's hedging delay.
    for (int repeat = 0; repeat <= REPEAT_COUNT; repeat++) {
      for (WriteRounds variant : variants) {
        int clientCount = variant.clients.size();
        long[] millis = variant.measureRounds(Integer.parseInt(arguments[1]) / clientCount);
        if (repeat > 0) {
          System.out.printf(
              "objects=%d p50_ms=%d p90_ms=%d max_ms=%d%n",
              clientCount,
              millis[ROUND_COUNT / 2],
              millis[ROUND_COUNT * 9 / 10],
              millis[ROUND_COUNT - 1]);
        }
      }
    }
  }

  /** Returns the sorted durations of the checkpoints. */
  private long[] measureRounds(int objectBytes) throws Exception {
    var content = new byte[objectBytes];
    var millis = new long[ROUND_COUNT];
    for (int round = 0; round < ROUND_COUNT; round++) {
      new Random(++checkpointId).nextBytes(content);
      long startNanos = System.nanoTime();
      callClients((client, name) -> client.putObject(name, ObjectContent.wrapBytes(content)));
      millis[round] = (System.nanoTime() - startNanos) / 1_000_000;
      Thread.sleep(Math.max(0, INTERVAL_MILLIS - millis[round]));
    }
    clients.getFirst().listObjects(StoreLayout.getCheckpointPrefix(jobId), "~");
    callClients(
        (client, name) -> {
          if (!Arrays.equals(client.readObject(name), content)) {
            throw new IOException("object=" + name + " has another content");
          }
        });
    Arrays.sort(millis);
    return millis;
  }

  private interface ClientCall {
    void callClient(ObjectStore client, String objectName) throws IOException;
  }

  private void callClients(ClientCall call) throws Exception {
    var calls = new ArrayList<Callable<String>>();
    for (int index = 0; index < clients.size(); index++) {
      ObjectStore client = clients.get(index);
      String name = StoreLayout.getCheckpointObject(jobId, checkpointId, index);
      calls.add(
          () -> {
            call.callClient(client, name);
            return name;
          });
    }
    for (Future<String> result : executor.invokeAll(calls)) {
      result.get();
    }
  }
}
