package io.weir.state.keyed;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.KeyedSnapshot;
import io.weir.state.file.Run;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import io.weir.state.memory.ListParts;
import io.weir.state.memory.MemoryTable;
import io.weir.state.memory.NativeMemory;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongConsumer;
import java.util.stream.Stream;

/** Fills an empty store from snapshots, within the worker's memory budget. */
final class StoreRestorer {
  /** The entries of one former task: in {@code target} if its range is that of the store. */
  private record Part(NamespaceDirectory directory, DeltaReplay replay) {}

  private final NamespaceDirectory target;
  private final StateResources resources;
  private final KeyGroupRange range;
  private final CurrentManifest manifest;
  private final SpilledRuns spills;
  private final ByteWriter selected = new ByteWriter();
  private final Map<KeyGroupRange, Part> partsByRange = new LinkedHashMap<>();
  private long memoryLimitBytes;
  private LongConsumer workListener = _ -> {};

  StoreRestorer(
      NamespaceDirectory target,
      KeyGroupRange range,
      CurrentManifest manifest,
      SpilledRuns spills) {
    this.target = target;
    this.resources = target.resources;
    this.range = range;
    this.manifest = manifest;
    this.spills = spills;
  }

  /**
   * Loads the entries of {@code snapshots}, whose ranges are disjoint, that lie in the store's
   * range. Returns false if the store must be discarded, since an earlier call has loaded what they
   * do not continue. Blocks.
   *
   * @param finishing true for the last call, after which the store can be used
   * @param workListener takes the nanoseconds of each section of a delta, and of each loaded table
   */
  boolean loadSnapshots(
      List<KeyedSnapshot> snapshots, boolean finishing, LongConsumer workListener) {
    this.workListener = workListener;
    NativeMemory memory = resources.memory();
    memoryLimitBytes = finishing ? memory.getBudgetBytes() : memory.getBudgetBytes() / 4 * 3;
    List<KeyGroupRange> ranges = snapshots.stream().map(KeyedSnapshot::range).toList();
    if (!partsByRange.isEmpty() && !partsByRange.keySet().equals(Set.copyOf(ranges))) {
      return false;
    }
    if (!ranges.equals(List.of(range))) {
      combineSnapshots(snapshots, finishing);
    } else if (!continueSnapshot(snapshots.getFirst(), finishing)) {
      return false;
    }
    if (finishing) {
      partsByRange.clear();
      target.listNamespaces().forEach(Namespace::markRestored);
    }
    return true;
  }

  /** Frees the entries that have not reached the store. */
  void closeParts() {
    partsByRange.values().stream()
        .map(Part::directory)
        .filter(directory -> !directory.equals(target))
        .forEach(NamespaceDirectory::close);
    partsByRange.clear();
  }

  /** Takes over the manifest and the log, and loads the namespaces that the log has changed. */
  private boolean continueSnapshot(KeyedSnapshot snapshot, boolean finishing) {
    Part part = partsByRange.get(range);
    if (part == null) {
      manifest.restoreManifest(snapshot.manifest());
      part = openPart(snapshot, manifest.getManifest(), target);
    }
    if (!part.replay().advanceTo(snapshot)) {
      return false;
    }
    spillIfMemoryIsShort(target, 0);
    if (finishing) {
      for (int index = 0; index < snapshot.deltas().size(); index++) {
        target.log.addRestoredBlob(
            snapshot.deltas().get(index), part.replay().getUnpackedBytes(index));
      }
      target.history.addPoint(new RollbackPoint(0, snapshot, target.log.getInterval(), false), 1);
    }
    for (Namespace namespace : target.listNamespaces()) {
      long startNanos = resources.scheduler().getNanoTime();
      namespace.layers.loadIfHot();
      workListener.accept(resources.scheduler().getNanoTime() - startNanos);
    }
    return true;
  }

  /** Shares the snapshots' runs, and logs their recent entries again in the first delta. */
  private void combineSnapshots(List<KeyedSnapshot> snapshots, boolean finishing) {
    for (KeyedSnapshot snapshot : snapshots) {
      Part part = partsByRange.get(snapshot.range());
      while (part == null || !part.replay().advanceTo(snapshot)) {
        closePart(snapshot.range());
        Manifest stored = Manifest.readFrom(snapshot.manifest().readBytes());
        part = openPart(snapshot, stored, new NamespaceDirectory(resources));
      }
      NamespaceDirectory source = part.directory();
      spillIfMemoryIsShort(
          source, finishing ? source.getMemoryBytes() + computeGrowthBytes(target) : 0);
      if (finishing) {
        source.listNamespaces().forEach(this::moveNamespace);
        closePart(snapshot.range());
      }
    }
    if (finishing) {
      logCombinedEntries();
    }
  }

  private void logCombinedEntries() {
    var namespaces = new ArrayList<Manifest.NamespaceRuns>();
    for (Namespace namespace : target.listNamespaces()) {
      logRecentEntries(namespace);
      namespaces.add(
          new Manifest.NamespaceRuns(
              namespace.id, Run.listStored(namespace.layers.getRuns()), null));
    }
    target.log.trimBuffer();
    manifest.replaceManifest(new Manifest(namespaces), List.of());
  }

  private Part openPart(KeyedSnapshot snapshot, Manifest stored, NamespaceDirectory directory) {
    for (Manifest.NamespaceRuns namespace : stored.namespaces()) {
      Layers layers = directory.openNamespace(namespace.id()).layers;
      layers.restoreRuns(namespace.runs());
      layers.drain.setPosition(namespace.drainedThrough());
    }
    boolean filtered =
        snapshot.range().start() < range.start() || snapshot.range().end() > range.end();
    var replay =
        new DeltaReplay(
            resources,
            snapshot,
            input -> {
              long unpackedBytes = replayDelta(input, filtered, directory);
              spillIfMemoryIsShort(directory, computeGrowthBytes(directory));
              return unpackedBytes;
            });
    var part = new Part(directory, replay);
    partsByRange.put(snapshot.range(), part);
    return part;
  }

  private void closePart(KeyGroupRange partRange) {
    if (partsByRange.remove(partRange) instanceof Part part) {
      part.directory().close();
    }
  }

  /** Skips the entries outside the store's range if {@code filtered} is set. */
  private long replayDelta(ByteReader input, boolean filtered, NamespaceDirectory part) {
    long unpackedBytes = 0;
    long checkedBytes = 0;
    while (input.getRemaining() > 0) {
      long startNanos = resources.scheduler().getNanoTime();
      DeltaSection section = DeltaSection.CODEC.readValue(input);
      int byteCount = input.readInt();
      byte[] entries =
          byteCount == DeltaSection.PACKED
              ? EntryPacking.unpackEntries(input)
              : input.readBytes(byteCount);
      if (section.dropped()) {
        part.openTable(section.id()).dropNamespace(section.id().namespace());
        continue;
      }
      Layers layers = part.openNamespace(section.id()).layers;
      if (section.drainedThrough() != null) {
        layers.drain.setPosition(section.drainedThrough());
      }
      if (filtered) {
        selectEntries(entries);
        layers.applyEntries(selected.getArray(), 0, selected.getPosition());
      } else {
        layers.applyEntries(entries, 0, entries.length);
      }
      workListener.accept(resources.scheduler().getNanoTime() - startNanos);
      unpackedBytes += entries.length;
      if (unpackedBytes - checkedBytes >= resources.memory().getBudgetBytes() / 256) {
        checkedBytes = unpackedBytes;
        spillIfMemoryIsShort(part, computeGrowthBytes(part));
      }
    }
    return unpackedBytes;
  }

  private void selectEntries(byte[] array) {
    selected.setPosition(0);
    var entry = new Entry();
    for (int position = 0; position < array.length; ) {
      position = entry.wrapEntry(array, position);
      if (range.containsHash(entry.key.hash)) {
        entry.copyEntry(selected);
      }
    }
  }

  /** Spills the tables of {@code part} unless the budget has room for {@code requiredBytes}. */
  private void spillIfMemoryIsShort(NamespaceDirectory part, long requiredBytes) {
    if (resources.memory().getUsedBytes() + requiredBytes > memoryLimitBytes
        && part.holdsMemory()) {
      spills.spillTables(part.listNamespaces());
      spills.deleteUnusedFiles(
          Stream.concat(Stream.of(target), partsByRange.values().stream().map(Part::directory))
              .toList());
    }
  }

  private static long computeGrowthBytes(NamespaceDirectory directory) {
    return directory
        .streamHotNamespaces()
        .map(namespace -> namespace.layers.getActive())
        .filter(Objects::nonNull)
        .mapToLong(MemoryTable::getGrowthBytes)
        .max()
        .orElse(0);
  }

  /** The sources of a namespace have disjoint keys, so only each one's own order matters. */
  private void moveNamespace(Namespace source) {
    Layers layers = target.openNamespace(source.id).layers;
    Drain drain = source.layers.drain;
    List<Run> visible =
        source.layers.getRuns().stream()
            .filter(run -> run.range().overlapsRange(range))
            .map(run -> run.restrictTo(range, drain.copyPosition()))
            .toList();
    var runs = new ArrayList<>(Run.listSpilled(visible));
    runs.addAll(layers.getRuns());
    runs.addAll(Run.listStored(visible));
    layers.restoreRuns(runs);
    MemoryTable active = source.layers.getActive();
    if (active != null) {
      MemoryTable combined = layers.openActive();
      combined.reserveEntries(combined.getEntryCount() + active.getEntryCount());
      EntryCursor cursor = active.createCursor(source.id.selectParts(ListParts.OLDEST_FIRST));
      for (Entry entry = cursor.readEntry(); entry != null; entry = cursor.readEntry()) {
        if (!drain.coversKey(entry.key)) {
          layers.applyEntry(entry);
        }
      }
      source.layers.releaseTables();
    }
  }

  private void logRecentEntries(Namespace namespace) {
    int maxListLength = namespace.id.maxListLength();
    List<Run> spilled = Run.listSpilled(namespace.layers.getRuns());
    var merged =
        new MergingCursor(resources.openCursors(namespace.id, null, spilled), maxListLength, false);
    try (var cursor = new OldestFirstCursor(merged, resources)) {
      logEntries(namespace, cursor);
    }
    MemoryTable active = namespace.layers.getActive();
    if (active != null) {
      logEntries(namespace, active.createCursor(namespace.id.selectParts(ListParts.OLDEST_FIRST)));
    }
  }

  private void logEntries(Namespace namespace, EntryCursor cursor) {
    DeltaLog log = target.log;
    for (Entry entry = cursor.readEntry(); entry != null; log.finishSection()) {
      ByteWriter section = log.startSection(new DeltaSection(namespace.id, false, null), null);
      do {
        entry.copyEntry(section);
        entry = cursor.readEntry();
      } while (entry != null && !log.isSectionFull());
    }
  }
}
