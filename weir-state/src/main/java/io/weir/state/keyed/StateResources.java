package io.weir.state.keyed;

import io.weir.protocol.concurrent.Scheduler;
import io.weir.state.Blob;
import io.weir.state.file.PendingReads;
import io.weir.state.file.Run;
import io.weir.state.file.RunReader;
import io.weir.state.file.StateFiles;
import io.weir.state.memory.EntryCursor;
import io.weir.state.memory.ListParts;
import io.weir.state.memory.MemoryTable;
import io.weir.state.memory.NativeMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What the keyed stores of one job on one worker share.
 *
 * @param manifestGeneration is incremented when every store must write its manifest again
 */
public record StateResources(
    StateFiles files,
    NativeMemory memory,
    Scheduler scheduler,
    Executor compactionExecutor,
    Executor deltaExecutor,
    Function<byte[], Blob> logBlobFactory,
    AtomicInteger manifestGeneration) {
  /** Returns cursors over {@code runs} from {@code minOrder} on. See {@link RunReader}. */
  List<EntryCursor> openCursors(
      List<Run> runs, long minOrder, @Nullable PendingReads readAheads, long bufferBytes) {
    return runs.stream()
        .<EntryCursor>map(
            run -> {
              var reader = new RunReader(files, run, readAheads, bufferBytes);
              reader.seekOrder(minOrder);
              return reader;
            })
        .toList();
  }

  /** Returns the buffer size for each of {@code cursorCount} cursors that one store has open. */
  long divideScanBytes(long cursorCount) {
    return memory.getHeapBudget().getScanBytes() / Math.max(1, cursorCount);
  }

  /** Returns cursors over {@code table}, if there is one, and then over the older {@code runs}. */
  List<EntryCursor> openCursors(
      Manifest.NamespaceId id, @Nullable MemoryTable table, List<Run> runs) {
    var cursors = new ArrayList<>(openCursors(runs, 0, null, divideScanBytes(runs.size())));
    if (table != null) {
      cursors.addFirst(table.createCursor(id.selectParts(ListParts.NEWEST_FIRST)));
    }
    return cursors;
  }
}
