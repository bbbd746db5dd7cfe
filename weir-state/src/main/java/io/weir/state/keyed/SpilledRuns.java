package io.weir.state.keyed;

import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.file.Run;
import io.weir.state.file.RunFileWriter;
import io.weir.state.memory.MemoryTable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * The local files that hold one store's changes while memory is short and the store cannot wait for
 * a flush: during a restore, and during a long call. No checkpoint refers to them: the deltas stay
 * in the log until the first flush, which merges these runs into its own.
 */
final class SpilledRuns implements AutoCloseable {
  /** A run joins the merge unless it is this many times larger than all newer entries. */
  private static final int MERGE_RATIO = 2;

  private final StateResources resources;
  private final KeyGroupRange range;
  private final Set<String> files = new HashSet<>();

  SpilledRuns(StateResources resources, KeyGroupRange range) {
    this.resources = resources;
    this.range = range;
  }

  /** Moves the active tables of {@code namespaces} into one new file. Blocks. */
  void spillTables(List<Namespace> namespaces) {
    try {
      RunFileWriter writer = resources.files().createSpillFile();
      files.add(writer.getName());
      for (Namespace namespace : namespaces) {
        MemoryTable active = namespace.layers.getActive();
        if (active != null) {
          spillTable(namespace, active, writer);
        }
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot spill state to " + resources.files().getDirectory(), exception);
    }
  }

  /** Deletes the files in which no namespace of {@code directories} has a run. */
  void deleteUnusedFiles(List<NamespaceDirectory> directories) {
    var unused = new HashSet<>(files);
    directories.stream()
        .flatMap(directory -> directory.listRetainedNamespaces().stream())
        .flatMap(namespace -> namespace.layers.getRuns().stream())
        .forEach(run -> unused.remove(run.file()));
    unused.forEach(resources.files()::deleteSpillFile);
    files.removeAll(unused);
  }

  @Override
  public void close() {
    deleteUnusedFiles(List.of());
  }

  /** Merges with earlier spills of similar size, which keeps their number logarithmic. */
  private void spillTable(Namespace namespace, MemoryTable active, RunFileWriter writer)
      throws IOException {
    List<Run> runs = namespace.layers.getRuns();
    int mergedCount = 0;
    long newerBytes = active.getSizeBytes() / 2;
    for (Run run : namespace.layers.listAdjacentSpills()) {
      if (run.dataBytes() > MERGE_RATIO * newerBytes) {
        break;
      }
      newerBytes += run.dataBytes();
      mergedCount++;
    }
    Run spilled =
        writer.writeRun(
            new MergingCursor(
                resources.openCursors(namespace.id, active, runs.subList(0, mergedCount)),
                namespace.id.maxListLength(),
                false),
            range);
    var result = new ArrayList<>(runs.subList(mergedCount, runs.size()));
    if (spilled != null) {
      result.addFirst(spilled);
    }
    namespace.layers.installSpill(result);
  }
}
