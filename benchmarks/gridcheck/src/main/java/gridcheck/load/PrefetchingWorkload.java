package gridcheck.load;

import gridcheck.workload.InputRecord;
import gridcheck.workload.PartitionSource;
import gridcheck.workload.Workload;
import gridcheck.workload.WorkloadContext;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/**
 * Generates the readings on other threads, so that a late writer catches up sooner without more
 * producers.
 */
public record PrefetchingWorkload(Workload workload) implements Workload {
  private static final int RECORDS_PER_CHUNK = 4096;

  @Override
  public List<PartitionSource> createReadingSources(WorkloadContext context) {
    return workload.createReadingSources(context).stream()
        .<PartitionSource>map(PrefetchingSource::new)
        .toList();
  }

  @Override
  public List<PartitionSource> createFeederEventSources(WorkloadContext context) {
    return workload.createFeederEventSources(context);
  }

  @Override
  public boolean isPartitionDelayed(int partition) {
    return workload.isPartitionDelayed(partition);
  }

  private static final class PrefetchingSource implements PartitionSource {
    private final PartitionSource source;
    private Iterator<InputRecord> records = Collections.emptyIterator();
    private CompletableFuture<List<InputRecord>> nextChunk;

    PrefetchingSource(PartitionSource source) {
      this.source = source;
      nextChunk = CompletableFuture.supplyAsync(this::generateChunk);
    }

    @Override
    public InputRecord nextRecord() {
      if (!records.hasNext()) {
        List<InputRecord> chunk = nextChunk.join();
        records = chunk.iterator();
        nextChunk =
            chunk.size() < RECORDS_PER_CHUNK
                ? CompletableFuture.completedFuture(List.of())
                : CompletableFuture.supplyAsync(this::generateChunk);
      }
      return records.hasNext() ? records.next() : null;
    }

    @Override
    public boolean isHeartbeatEnabled(long timeMs) {
      return source.isHeartbeatEnabled(timeMs);
    }

    private List<InputRecord> generateChunk() {
      return Stream.generate(source::nextRecord)
          .limit(RECORDS_PER_CHUNK)
          .takeWhile(Objects::nonNull)
          .toList();
    }
  }
}
