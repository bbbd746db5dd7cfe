package io.weir.simulation;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.KeyDecoder;
import io.weir.api.connector.LogGaps;
import io.weir.api.connector.OffsetRange;
import io.weir.api.connector.Source;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceReader;
import io.weir.api.connector.StartPosition;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;

/** One region's copy of a source, whose readers behave as the fields of the scenario say. */
record ControlledSource<T>(Source<T> source, UpdateScenario scenario, String regionName)
    implements Source<T> {
  @Override
  public Class<T> getRecordType() {
    return source.getRecordType();
  }

  @Override
  public KeyDecoder<?> getKeyDecoder() {
    return source.getKeyDecoder();
  }

  @Override
  public boolean isBounded() {
    return scenario.bounded;
  }

  @Override
  public int fetchPartitionCount() throws IOException {
    return source.fetchPartitionCount();
  }

  @Override
  public Optional<OffsetRange> fetchOffsetRange(int partition) {
    return Optional.ofNullable(scenario.offsetRangeByRegion.get(regionName));
  }

  @Override
  public StartPosition getStartPosition() {
    return source.getStartPosition();
  }

  @Override
  public List<OffsetRange> fetchStartRanges(StartPosition position) throws IOException {
    return source.fetchStartRanges(position);
  }

  @Override
  public long fetchMaxSkippedTime(
      List<Long> offsets, ToLongFunction<? super T> timeFunction, long latenessMillis)
      throws IOException {
    return source.fetchMaxSkippedTime(offsets, timeFunction, latenessMillis);
  }

  @Override
  public SourceReader<T> createReader(ConnectorContext context, Runnable wakeUp) {
    if (regionName.equals(scenario.failingRegionName)) {
      throw new IllegalStateException("injected failure at the start");
    }
    SourceReader<T> reader = source.createReader(context, wakeUp);
    return new SourceReader<>() {
      private final List<Integer> partitions = new ArrayList<>();
      private final List<Runnable> responses = new ArrayList<>();
      private final Set<Integer> finishedPartitions = new HashSet<>();

      @Override
      public void addPartition(int partition, long startOffset) {
        partitions.add(partition);
        reader.addPartition(partition, startOffset);
      }

      @Override
      public CompletableFuture<Long> fetchEndOffset(int partition) {
        assertUnfinished(partition);
        return reader.fetchEndOffset(partition);
      }

      @Override
      public void requestGapReports(Map<Integer, LogGaps> openGaps) {
        reader.requestGapReports(openGaps);
      }

      @Override
      public boolean hasUnreadRecords(int partition) {
        assertUnfinished(partition);
        return SourceReader.super.hasUnreadRecords(partition);
      }

      @Override
      public String getLogIdentity(int partition) throws IOException {
        assertUnfinished(partition);
        return SourceReader.super.getLogIdentity(partition);
      }

      private void assertUnfinished(int partition) {
        if (finishedPartitions.contains(partition)) {
          throw new IllegalStateException("partition=" + partition + " has finished");
        }
      }

      @Override
      public CompletableFuture<Integer> fetchPartitionCount() {
        if (!scenario.countsInPolls) {
          return reader.fetchPartitionCount();
        }
        var count = new CompletableFuture<Integer>();
        var _ =
            reader
                .fetchPartitionCount()
                .thenAccept(value -> responses.add(() -> count.complete(value)));
        return count;
      }

      @Override
      public boolean pollRecords(SourceOutput<T> output) throws IOException {
        responses.forEach(Runnable::run);
        responses.clear();
        if (regionName.equals(scenario.pausedRegionName)) {
          return false;
        }
        boolean hasMore = reader.pollRecords(output);
        if (!hasMore && scenario.inputEnded) {
          finishedPartitions.addAll(partitions);
          partitions.forEach(output::finishPartition);
        }
        return hasMore;
      }

      @Override
      public void acknowledgeOffsets(Map<Integer, Long> nextOffsets) {
        scenario.acknowledgedOffset =
            nextOffsets.values().stream().reduce(scenario.acknowledgedOffset, Math::max);
      }

      @Override
      public void close() {
        reader.close();
      }
    };
  }
}
