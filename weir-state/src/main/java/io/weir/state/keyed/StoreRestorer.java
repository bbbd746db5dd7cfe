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
import java.util.List;
import java.util.Objects;

/** Fills an empty store from snapshots, within the worker's memory budget. */
final class StoreRestorer {
  private final NamespaceDirectory target;
  private final StateResources resources;
  private final KeyGroupRange range;
  private final CurrentManifest manifest;
  private final SpilledRuns spills;
  private final ByteWriter selected = new ByteWriter();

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

  /** Blocks. */
  void restoreSnapshots(List<KeyedSnapshot> snapshots) {
    if (snapshots.size() == 1 && snapshots.getFirst().range().equals(range)) {
      continueSnapshot(snapshots.getFirst());
    } else {
      combineSnapshots(snapshots);
    }
    target.listNamespaces().forEach(Namespace::markRestored);
  }

  /** Takes over the manifest and the log, and loads the namespaces that the log has changed. */
  private void continueSnapshot(KeyedSnapshot snapshot) {
    manifest.restoreManifest(snapshot.manifest());
    long[] unpackedBytes = replaySnapshot(snapshot, manifest.getManifest(), target);
    for (int index = 0; index < unpackedBytes.length; index++) {
      target.log.addRestoredBlob(snapshot.deltas().get(index), unpackedBytes[index]);
    }
    target.history.addPoint(new RollbackPoint(0, snapshot, target.log.getInterval(), false), 1);
    target.listNamespaces().forEach(namespace -> namespace.layers.loadIfHot());
  }

  /** Shares the snapshots' runs, and logs their recent entries again in the first delta. */
  private void combineSnapshots(List<KeyedSnapshot> snapshots) {
    for (KeyedSnapshot snapshot : snapshots) {
      try (var part = new NamespaceDirectory(resources)) {
        replaySnapshot(snapshot, Manifest.readFrom(snapshot.manifest().readBytes()), part);
        spillIfMemoryIsShort(part, part.getMemoryBytes() + computeGrowthBytes(target));
        part.listNamespaces().forEach(this::moveNamespace);
      }
    }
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

  /** Returns the bytes of entries in each delta. */
  private long[] replaySnapshot(KeyedSnapshot snapshot, Manifest stored, NamespaceDirectory part) {
    for (Manifest.NamespaceRuns namespace : stored.namespaces()) {
      Layers layers = part.openNamespace(namespace.id()).layers;
      layers.restoreRuns(namespace.runs());
      layers.drain.setPosition(namespace.drainedThrough());
    }
    boolean filtered =
        snapshot.range().start() < range.start() || snapshot.range().end() > range.end();
    var unpackedBytes = new long[snapshot.deltas().size()];
    try (var prefetcher = new BlobPrefetcher(resources, snapshot.deltas())) {
      for (int index = 0; index < unpackedBytes.length; index++) {
        unpackedBytes[index] = replayDelta(new ByteReader(prefetcher.readBlob()), filtered, part);
        spillIfMemoryIsShort(part, computeGrowthBytes(part));
      }
    }
    return unpackedBytes;
  }

  /** Skips the entries outside the store's range if {@code filtered} is set. */
  private long replayDelta(ByteReader input, boolean filtered, NamespaceDirectory part) {
    long unpackedBytes = 0;
    long checkedBytes = 0;
    while (input.getRemaining() > 0) {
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
    NativeMemory memory = resources.memory();
    if (memory.getUsedBytes() + requiredBytes > memory.getBudgetBytes() && part.holdsMemory()) {
      spills.spillTables(part.listNamespaces());
      spills.deleteUnusedFiles(List.of(target, part));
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
