package io.weir.state.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.file.DamagedFileException;
import io.weir.state.file.Run;
import io.weir.state.file.StoredKey;
import io.weir.state.memory.MemoryTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes each frozen memory table as a run, off the task's thread. */
final class FlushTask {
  private static final Logger LOGGER = LoggerFactory.getLogger(FlushTask.class);
  private static final long RETRY_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A table is rebuilt once it is this many times larger than its live entries. */
  private static final int GARBAGE_RATIO = 5;

  /** One namespace at the start of the flush. {@code frozen} is null if it has not changed. */
  record Input(
      Manifest.NamespaceId id,
      @Nullable MemoryTable frozen,
      boolean resident,
      List<Run> runs,
      @Nullable StoredKey drainedThrough,
      boolean keepInMemory) {
    /** Returns the runs that the flush merges into its own. */
    List<Run> listMergedRuns() {
      return resident ? List.of() : Run.listSpilled(runs);
    }

    /** Returns the runs that stay below the new one. */
    List<Run> listKeptRuns() {
      return resident ? List.of() : Run.listStored(runs);
    }
  }

  /**
   * One changed namespace afterwards. {@code base} is set, with a reference, if it stays in memory.
   */
  record Output(List<Run> runs, @Nullable MemoryTable base) {}

  private final StateResources resources;
  private final List<Input> inputs;
  private final RunBatch batch;
  private final Map<Manifest.NamespaceId, Output> outputs = new HashMap<>();
  private final CompletableFuture<Boolean> completion = new CompletableFuture<>();
  private boolean started;
  private volatile boolean abandoned;
  private volatile @Nullable String stallCause;

  FlushTask(
      StateResources resources,
      KeyGroupRange range,
      String filePrefix,
      List<Input> inputs,
      Expiry expiry) {
    this.resources = resources;
    this.inputs = inputs;
    var sources = new ArrayList<RunBatch.Source>();
    for (Input input : inputs) {
      MemoryTable frozen = input.frozen();
      if (frozen != null) {
        frozen.retainTable();
        sources.add(
            new RunBatch.Source(
                input.id(),
                () -> resources.openCursors(input.id(), frozen, input.listMergedRuns()),
                frozen.getSizeBytes() + Run.sumDataBytes(input.listMergedRuns()),
                input.listKeptRuns().isEmpty(),
                expiry.getRemovalTime(input.id().table()),
                !(input.resident() && mayStayInMemory(input))));
      }
    }
    batch = new RunBatch(resources.files(), range, filePrefix, sources);
  }

  /** Starts to read the frozen tables, unless it has. */
  void startFlush() {
    if (!started) {
      started = true;
      resources.files().getFlushExecutor().execute(this::writeFiles);
    }
  }

  List<String> listStoredFiles() {
    return batch.listStoredFiles();
  }

  List<String> getFiles() {
    return batch.getFiles();
  }

  /** Returns the error after which the flush is being repeated, or null. */
  @Nullable String getStallCause() {
    return stallCause;
  }

  boolean isRunning() {
    return started && !completion.isDone();
  }

  /** Returns true once the files are durable. Rethrows a failure that a retry cannot fix. */
  boolean isComplete() {
    return completion.getNow(false);
  }

  Map<Manifest.NamespaceId, Output> getOutputs() {
    return outputs;
  }

  Manifest createManifest() {
    return new Manifest(
        inputs.stream()
            .map(
                input ->
                    new Manifest.NamespaceRuns(
                        input.id(),
                        input.frozen() == null
                            ? input.runs()
                            : requireNonNull(outputs.get(input.id())).runs(),
                        input.drainedThrough()))
            .toList());
  }

  /** Frees the results, now or when the running attempt ends. */
  void abandonFlush() {
    abandoned = true;
    if (!started) {
      releaseInputs();
    }
    var _ = completion.whenComplete((_, _) -> releaseOutputs());
  }

  private void writeFiles() {
    RuntimeException failure = null;
    try {
      Map<Manifest.NamespaceId, Run> written = batch.writeRuns(() -> abandoned);
      for (Input input : inputs) {
        if (input.frozen() != null && !abandoned) {
          var runs = new ArrayList<>(input.listKeptRuns());
          if (written.containsKey(input.id())) {
            runs.addFirst(written.get(input.id()));
          }
          outputs.put(input.id(), new Output(runs, selectBase(input, runs)));
        }
      }
    } catch (DamagedFileException exception) {
      failure = exception;
    } catch (IOException | UncheckedIOException exception) {
      releaseOutputs();
      if (!abandoned) {
        stallCause = "a failed flush of its state: " + exception;
        LOGGER.warn("retrying the flush of {}: {}", getFiles(), exception.toString());
        resources
            .scheduler()
            .scheduleAction(
                RETRY_NANOS, () -> resources.files().getFlushExecutor().execute(this::writeFiles));
        return;
      }
    } catch (RuntimeException exception) {
      failure = exception;
    }
    stallCause = null;
    releaseInputs();
    var _ = failure == null ? completion.complete(true) : completion.completeExceptionally(failure);
  }

  /** Lists leave memory after a flush, since they are mostly history. */
  private static boolean mayStayInMemory(Input input) {
    return input.keepInMemory() && input.id().maxListLength() == KeyedStore.NO_LIST;
  }

  private @Nullable MemoryTable selectBase(Input input, List<Run> runs) {
    MemoryTable frozen = requireNonNull(input.frozen());
    if (!mayStayInMemory(input) || runs.isEmpty()) {
      return null;
    }
    if (input.resident()
        && frozen.getSizeBytes() < GARBAGE_RATIO * runs.getFirst().dataBytes() + 4096) {
      frozen.retainTable();
      return frozen;
    }
    return input.drainedThrough() == null
        ? RunLoader.loadIfFits(resources, input.id(), runs)
        : null;
  }

  private void releaseInputs() {
    inputs.stream().map(Input::frozen).filter(Objects::nonNull).forEach(MemoryTable::releaseTable);
  }

  private void releaseOutputs() {
    outputs.values().stream()
        .map(Output::base)
        .filter(Objects::nonNull)
        .forEach(MemoryTable::releaseTable);
    outputs.clear();
  }
}
