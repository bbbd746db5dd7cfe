package io.weir.simulation;

import io.weir.api.transport.CheckpointLog;
import io.weir.api.transport.EdgeLog;
import io.weir.api.transport.LogEdge;
import io.weir.api.transport.LogTransportProvider;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One worker's access to a shared log, whose operations complete late and out of order. */
final class SimulatedLogTransport implements LogTransportProvider, EdgeLog {
  static final String NAME = "log";

  private final SimulatedNode node;
  private final List<byte[]> batches;
  private final SimulatedCheckpointLogs checkpointLogs;
  private final Supplier<String> stallCause;

  SimulatedLogTransport(
      SimulatedNode node,
      List<byte[]> batches,
      SimulatedCheckpointLogs checkpointLogs,
      Supplier<String> stallCause) {
    this.stallCause = stallCause;
    this.checkpointLogs = checkpointLogs;
    this.node = node;
    this.batches = batches;
  }

  /** Returns overrides that put every edge on the log for one seed in eight, and some for one. */
  static List<String> chooseOverrides(long seed) {
    Stream<String> patterns =
        switch (Math.floorMod(seed, 8)) {
          case 3 -> Stream.of("*");
          case 7 -> Stream.of("source0*");
          default -> Stream.of();
        };
    return patterns.map(pattern -> pattern + "=" + NAME).toList();
  }

  @Override
  public String getName() {
    return NAME;
  }

  @Override
  public void prepareEdge(LogEdge edge) {}

  @Override
  public EdgeLog openLog(LogEdge edge) {
    return this;
  }

  @Override
  public CheckpointLog openCheckpointLog(String regionId, Map<String, String> jobParameters) {
    return checkpointLogs.openLog(regionId, node, jobParameters);
  }

  @Override
  public CompletableFuture<Long> appendBatch(int targetIndex, byte[] batch) {
    return completeLater(
        () -> {
          batches.add(batch.clone());
          return batches.size() - 1L;
        });
  }

  @Override
  public CompletableFuture<byte[]> readBatch(long position) {
    return completeLater(() -> batches.get((int) position).clone());
  }

  @Override
  public String getStallCause() {
    return stallCause.get();
  }

  @Override
  public void close() {}

  private <T> CompletableFuture<T> completeLater(Supplier<T> operation) {
    return CompletableFuture.supplyAsync(operation, node::executeBlocking);
  }
}
