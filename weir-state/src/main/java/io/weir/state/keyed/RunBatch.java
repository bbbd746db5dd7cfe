package io.weir.state.keyed;

import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.file.Run;
import io.weir.state.file.RunFileWriter;
import io.weir.state.file.StateFiles;
import io.weir.state.memory.EntryCursor;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Writes one run for each of several namespaces, to files whose names are known beforehand. A file
 * is garbage only when all its runs are, so a large run gets its own, and the small runs of a table
 * share files of that size.
 */
final class RunBatch {
  private static final long OWN_FILE_BYTES = 4 * 1024 * 1024;

  /**
   * The input of one run.
   *
   * @param layers opens cursors, newest first
   * @param includesOldest true if no older run stays below the result
   * @param expiryTime present if the table's values expire; see {@link ExpiryCursor}
   * @param cached true if the run will be read, and so belongs in the disk cache
   */
  record Source(
      Manifest.NamespaceId id,
      Supplier<List<EntryCursor>> layers,
      long estimatedBytes,
      boolean includesOldest,
      OptionalLong expiryTime,
      boolean cached) {}

  /** The file that a table's next small run may join. */
  private record SharedFile(String name, long estimatedBytes) {
    SharedFile appendIfFits(SharedFile next) {
      long totalBytes = estimatedBytes + next.estimatedBytes;
      return totalBytes <= OWN_FILE_BYTES ? new SharedFile(name, totalBytes) : next;
    }
  }

  private final StateFiles files;
  private final KeyGroupRange range;
  private final Map<String, List<Source>> sourcesByFile = new LinkedHashMap<>();

  private final Set<String> storedFiles = new ConcurrentSkipListSet<>();

  RunBatch(StateFiles files, KeyGroupRange range, String filePrefix, List<Source> sources) {
    this.files = files;
    this.range = range;
    var sharedFiles = new HashMap<String, SharedFile>();
    for (Source source : sources) {
      String file = filePrefix + sourcesByFile.size();
      if (source.estimatedBytes() < OWN_FILE_BYTES) {
        file =
            sharedFiles
                .merge(
                    source.id().table(),
                    new SharedFile(file, source.estimatedBytes()),
                    SharedFile::appendIfFits)
                .name();
      }
      sourcesByFile.computeIfAbsent(file, _ -> new ArrayList<>()).add(source);
    }
  }

  List<String> getFiles() {
    return List.copyOf(sourcesByFile.keySet());
  }

  /** Returns the files that have been uploaded. One without entries never is. */
  List<String> listStoredFiles() {
    return List.copyOf(storedFiles);
  }

  /**
   * Returns the durable run of each source that has entries. Blocks, and may be retried. The result
   * is meaningless once {@code abandoned} returns true.
   */
  Map<Manifest.NamespaceId, Run> writeRuns(BooleanSupplier abandoned) throws IOException {
    var runs = new HashMap<Manifest.NamespaceId, Run>();
    for (Map.Entry<String, List<Source>> file : sourcesByFile.entrySet()) {
      try (RunFileWriter writer = files.createWriter(file.getKey())) {
        for (Source source : file.getValue()) {
          Run run = abandoned.getAsBoolean() ? null : writeRun(source, writer, abandoned);
          if (run != null) {
            runs.put(source.id(), run);
          }
        }
        if (writer.getSizeBytes() > 0 && !abandoned.getAsBoolean()) {
          files.uploadFile(writer, file.getValue().stream().anyMatch(Source::cached));
          storedFiles.add(file.getKey());
        }
      }
    }
    return runs;
  }

  private @Nullable Run writeRun(Source source, RunFileWriter writer, BooleanSupplier abandoned)
      throws IOException {
    int maxListLength = source.id().maxListLength();
    var merged = new MergingCursor(source.layers().get(), maxListLength, source.includesOldest());
    EntryCursor entries = () -> abandoned.getAsBoolean() ? null : merged.readEntry();
    if (source.expiryTime().isEmpty() || !source.includesOldest()) {
      return writer.writeRun(entries, range);
    }
    var alive = new ExpiryCursor(entries, maxListLength, source.expiryTime().getAsLong());
    Run run = writer.writeRun(alive, range);
    return run == null ? null : run.withMeanExpiryTime(alive.getMeanExpiryTime());
  }
}
