package io.weir.cluster;

import io.weir.api.Graph;
import io.weir.api.Job;
import io.weir.api.Parameters;
import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkEncoder;
import io.weir.api.connector.SinkWriter;
import io.weir.connector.file.FileFormat;
import io.weir.connector.file.FileSink;
import io.weir.connector.file.FileSource;
import io.weir.runtime.plan.Planner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.concurrent.locks.LockSupport;

/**
 * Copies the rows in the directory {@code input}, and fails wherever its JAR's loader is not the
 * context class loader. It causes the {@code fault} at a negative id, or with the prefix {@code
 * everywhere-} at the start of each task. A fault such as {@code attempt=2} is a pattern for the
 * attempts that fail at their start.
 */
public final class FaultyJob implements Job {
  record Row(long id) {}

  private record CheckingSink(Sink<Row> sink, String fault) implements Sink<Row> {
    @Override
    public int getShardCount() {
      return sink.getShardCount();
    }

    @Override
    public SinkEncoder<Row> createEncoder() {
      if (fault.equals("encoder") && !isCalledByPlanner()) {
        causeFault("heap");
      }
      return sink.createEncoder();
    }

    @Override
    public int fetchPartitionCount() throws IOException {
      return sink.fetchPartitionCount();
    }

    @Override
    public ChunkBuilder createChunkBuilder(int partitionCount) {
      return sink.createChunkBuilder(partitionCount);
    }

    @Override
    public SinkWriter claimShard(ConnectorContext context, int shard, ShardClaim claim)
        throws IOException {
      checkClassLoader();
      if (fault.equals("sink")) {
        Runtime.getRuntime().halt(2);
      }
      return sink.claimShard(context, shard, claim);
    }
  }

  static {
    checkClassLoader();
  }

  @Override
  public void buildGraph(Graph graph, Parameters parameters) {
    checkClassLoader();
    String fault = parameters.getString("fault", "none");
    if (fault.startsWith("attempt") && Thread.currentThread().getName().matches(".* " + fault)) {
      throw new IllegalStateException("injected");
    }
    if (fault.startsWith("everywhere-")
        && !Thread.currentThread().getName().endsWith("attempt=0")) {
      causeFault(fault.substring("everywhere-".length()));
    }
    Path input = Path.of(parameters.getString("input"));
    Path output = Path.of(parameters.getString("output"));
    if (fault.startsWith("everywhere-")) {
      // A second source gives the job a second worker.
      graph
          .readFrom("copy", FileSource.followFiles(input, FileFormat.ofCsv(Row.class)))
          .writeTo(
              "copies", FileSink.of(output.resolveSibling("copies"), FileFormat.ofCsv(Row.class)));
    }
    graph
        .readFrom("input", FileSource.followFiles(input, FileFormat.ofCsv(Row.class)))
        .map(
            Row.class,
            row -> {
              checkClassLoader();
              if (row.id() < 0) {
                causeFault(fault);
              }
              return row;
            })
        .writeTo(
            "output", new CheckingSink(FileSink.of(output, FileFormat.ofCsv(Row.class)), fault));
  }

  private static void runInThread(Thread.Builder builder, Runnable action) {
    try {
      builder.start(action).join();
    } catch (InterruptedException exception) {
      throw new IllegalStateException(exception);
    }
  }

  /** A fault in the planner's call of {@code createEncoder} would precede the warm-up. */
  private static boolean isCalledByPlanner() {
    return Arrays.stream(Thread.currentThread().getStackTrace())
        .anyMatch(frame -> frame.getClassName().equals(Planner.class.getName()));
  }

  private static void checkClassLoader() {
    ClassLoader loader = Thread.currentThread().getContextClassLoader();
    if (!FaultyJob.class.getClassLoader().equals(loader)) {
      throw new IllegalStateException("the context class loader is " + loader);
    }
  }

  @SuppressWarnings({"SystemExitOutsideMain", "restricted", "ModifiedButNotUsed"})
  private static void causeFault(String fault) {
    switch (fault) {
      case "exit" -> System.exit(1);
      case "thread" -> {
        Thread.ofPlatform()
            .start(
                () -> {
                  throw new IllegalStateException("injected");
                });
        while (true) {
          LockSupport.park();
        }
      }
      case "thread-native" -> runInThread(Thread.ofPlatform(), () -> causeFault("native"));
      case "unmarked-thread" -> {
        runInThread(
            Thread.ofPlatform().inheritInheritableThreadLocals(false), () -> causeFault("exit"));
        throw new IllegalStateException("the worker has survived");
      }
      case "heap" -> {
        for (var arrays = new ArrayList<byte[]>(); ; ) {
          arrays.add(new byte[1 << 20]);
        }
      }
      case "native" -> MemorySegment.ofAddress(8).reinterpret(8).set(ValueLayout.JAVA_LONG, 0, 1);
      case "reflection" -> {
        try {
          System.class.getMethod("exit", int.class).invoke(null, 1);
        } catch (ReflectiveOperationException exception) {
          throw new IllegalStateException(exception);
        }
      }
      case "kill" -> {
        try {
          new ProcessBuilder("sh", "-c", "kill -KILL $PPID").start().onExit().join();
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
      }
      default -> {}
    }
  }
}
