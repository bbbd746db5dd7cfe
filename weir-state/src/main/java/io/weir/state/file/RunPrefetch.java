package io.weir.state.file;

import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Downloads a run into the disk cache for a later scan, one extent at a time. */
public final class RunPrefetch {
  private static final Logger LOGGER = LoggerFactory.getLogger(RunPrefetch.class);

  /** The cache's capacity is at least this many times what is downloaded of one run. */
  private static final int CAPACITY_DIVISOR = 32;

  private final StateFiles files;
  private final Run run;
  private final String objectName;
  private final Queue<Extent> extents = new ArrayDeque<>();

  private RunPrefetch(StateFiles files, Run run) {
    this.files = files;
    this.run = run;
    this.objectName = files.getObjectName(run.file());
  }

  /** Does not block. A failure is left for the later read to report. */
  public static void startPrefetch(StateFiles files, Run run) {
    if (files.caches.disk.isWritable() && !new RunReader(files, run, null, 0).isCached()) {
      files.caches.readAheadExecutor.execute(new RunPrefetch(files, run)::listExtents);
    }
  }

  private void listExtents() {
    List<RunIndex.Segment> segments;
    try {
      segments = new RunReader(files, run, null, 0).getIndex().segments();
    } catch (UncheckedIOException exception) {
      LOGGER.debug("cannot prefetch {}", objectName, exception);
      return;
    }
    // Lookups use the summary until the reader recognizes a scan.
    extents.add(segments.getFirst().summary());
    long endOffset =
        segments.getFirst().entries().offset()
            + files.caches.disk.getCapacityBytes() / CAPACITY_DIVISOR;
    segments.stream()
        .map(RunIndex.Segment::entries)
        .takeWhile(entries -> entries.offset() <= endOffset)
        .forEach(extents::add);
    requestNextExtent();
  }

  private void requestNextExtent() {
    while (!extents.isEmpty()) {
      Extent extent = extents.remove();
      Download download = files.requestExtent(objectName, extent, false);
      if (download != null) {
        var _ =
            download.completion.thenRunAsync(
                () -> continueAfter(extent), files.caches.readAheadExecutor);
        return;
      }
    }
  }

  /** Ends at a failure, since a compaction may have replaced the run. */
  private void continueAfter(Extent extent) {
    if (files.caches.disk.containsRange(objectName, extent.offset())) {
      requestNextExtent();
    }
  }
}
