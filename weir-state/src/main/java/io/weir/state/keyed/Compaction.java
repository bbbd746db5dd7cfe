package io.weir.state.keyed;

import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.file.DamagedFileException;
import io.weir.state.file.Run;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Merges runs of similar size in the background, while flushes continue. The result holds the same
 * entries as its inputs, so it is valid for every checkpoint and survives a rollback.
 */
final class Compaction {
  private static final Logger LOGGER = LoggerFactory.getLogger(Compaction.class);

  /** A run joins the merge unless it is this many times larger than all newer ones. */
  private static final int MERGE_RATIO = 2;

  private static final int MIN_RUN_COUNT = 3;

  /** Each input holds a segment on the heap. */
  private static final int MAX_RUN_COUNT = 16;

  /** Bounds the time for which the inputs and the result both exist. */
  private static final long MAX_BATCH_BYTES = 256 * 1024 * 1024;

  private final Map<Manifest.NamespaceId, List<Run>> inputs;
  private final RunBatch batch;

  /** Holds null after a failure. */
  private final CompletableFuture<@Nullable Map<Manifest.NamespaceId, Run>> outputs =
      new CompletableFuture<>();

  private volatile boolean abandoned;

  private Compaction(Map<Manifest.NamespaceId, List<Run>> inputs, RunBatch batch) {
    this.inputs = inputs;
    this.batch = batch;
  }

  /** Removes the {@code candidates} that it examines. Returns null if none needs a merge. */
  static @Nullable Compaction startCompaction(
      StateResources resources,
      KeyGroupRange range,
      String filePrefix,
      Collection<Namespace> candidates,
      Expiry expiry) {
    var inputs = new HashMap<Manifest.NamespaceId, List<Run>>();
    var sources = new ArrayList<RunBatch.Source>();
    long batchBytes = 0;
    for (var iterator = candidates.iterator();
        iterator.hasNext() && batchBytes < MAX_BATCH_BYTES;
        iterator.remove()) {
      Namespace namespace = iterator.next();
      List<Run> selected = selectRuns(namespace, expiry);
      if (!selected.isEmpty()) {
        long dataBytes = Run.sumDataBytes(selected);
        batchBytes += dataBytes;
        inputs.put(namespace.id, selected);
        sources.add(
            new RunBatch.Source(
                namespace.id,
                () -> resources.openCursors(selected, 0, null, Long.MAX_VALUE),
                dataBytes,
                selected.getLast().equals(namespace.layers.getRuns().getLast()),
                expiry.getRemovalTime(namespace.id.table()),
                true));
      }
    }
    if (sources.isEmpty()) {
      return null;
    }
    var compaction =
        new Compaction(inputs, new RunBatch(resources.files(), range, filePrefix, sources));
    resources.compactionExecutor().execute(compaction::writeFiles);
    return compaction;
  }

  /**
   * Returns true if about half of the oldest run can be removed, or if its expiry times are unknown
   * since an older run existed when it was written.
   */
  static boolean hasExpiredValues(Namespace namespace, Expiry expiry) {
    List<Run> runs = namespace.layers.getRuns();
    OptionalLong removalTime = expiry.getRemovalTime(namespace.id.table());
    return !runs.isEmpty()
        && removalTime.isPresent()
        && (runs.getLast().meanExpiryTime() == Run.NO_EXPIRY
            || runs.getLast().meanExpiryTime() < removalTime.getAsLong());
  }

  List<String> getFiles() {
    return batch.getFiles();
  }

  List<String> listStoredFiles() {
    return batch.listStoredFiles();
  }

  boolean isComplete() {
    return outputs.isDone();
  }

  /**
   * Returns {@code runs} with the result in place of its inputs, or unchanged if they are gone.
   * Rethrows a failure that another compaction would have too.
   */
  List<Run> replaceRuns(Manifest.NamespaceId id, List<Run> runs) {
    Map<Manifest.NamespaceId, Run> merged = outputs.join();
    List<Run> replaced = inputs.getOrDefault(id, List.of());
    int start = replaced.isEmpty() ? -1 : Collections.indexOfSubList(runs, replaced);
    if (merged == null || start < 0) {
      return runs;
    }
    var result = new ArrayList<>(runs.subList(0, start));
    if (merged.containsKey(id)) {
      result.add(merged.get(id));
    }
    result.addAll(runs.subList(start + replaced.size(), runs.size()));
    return result;
  }

  void abandonCompaction() {
    abandoned = true;
  }

  /**
   * Returns consecutive runs, or none. A namespace that is being drained is about to disappear, and
   * spilled runs await a flush.
   */
  private static List<Run> selectRuns(Namespace namespace, Expiry expiry) {
    List<Run> runs = namespace.layers.getRuns();
    if (runs.isEmpty() || runs.getFirst().isSpilled() || namespace.layers.drain.hasStarted()) {
      return List.of();
    }
    if (hasExpiredValues(namespace, expiry)) {
      return runs.subList(Math.max(0, runs.size() - MAX_RUN_COUNT), runs.size());
    }
    // Runs that were flushed during a merge lie above its result, so any start can be due.
    for (int start = 0; start + 1 < runs.size(); start++) {
      int end = start + 1;
      for (long newerBytes = runs.get(start).dataBytes();
          end < Math.min(runs.size(), start + MAX_RUN_COUNT)
              && runs.get(end).dataBytes() <= MERGE_RATIO * newerBytes;
          end++) {
        newerBytes += runs.get(end).dataBytes();
      }
      if (end - start >= MIN_RUN_COUNT || end == runs.size()) {
        return runs.subList(start, end);
      }
    }
    return List.of();
  }

  /** Does not retry, since an input may have been collected. The next flush starts another. */
  private void writeFiles() {
    try {
      outputs.complete(batch.writeRuns(() -> abandoned));
    } catch (IOException | UncheckedIOException exception) {
      if (exception instanceof DamagedFileException damage && !damage.isMissing()) {
        outputs.completeExceptionally(damage);
        return;
      }
      if (!abandoned) {
        LOGGER.warn("abandoning the compaction into {}: {}", getFiles(), exception.toString());
      }
      outputs.complete(null);
    } catch (RuntimeException exception) {
      outputs.completeExceptionally(exception);
    }
  }
}
