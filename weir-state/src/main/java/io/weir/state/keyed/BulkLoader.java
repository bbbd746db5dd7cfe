package io.weir.state.keyed;

import io.weir.api.io.ByteWriter;
import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.StateKey;
import io.weir.state.file.Run;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import io.weir.state.memory.MemoryTable;
import io.weir.state.memory.NativeEntry;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Supplier;

/** Builds the runs of one keyed store by an external sort, without a log. */
public final class BulkLoader implements AutoCloseable {
  /** A namespace with more runs is merged at the end. */
  private static final int MAX_RUN_COUNT = 3;

  private final StateResources resources;
  private final KeyGroupRange range;
  private final String filePrefix;
  private final Set<String> expiringTables = new HashSet<>();
  private final Map<Manifest.NamespaceId, MemoryTable> tables = new LinkedHashMap<>();
  private final Map<Manifest.NamespaceId, List<Run>> runsById = new LinkedHashMap<>();
  private int batchCount;

  public BulkLoader(StateResources resources, KeyGroupRange range, String filePrefix) {
    this.resources = resources;
    this.range = range;
    this.filePrefix = filePrefix;
  }

  /** See {@link io.weir.state.StateTable#enableExpiry}. */
  public void enableExpiry(String table) {
    expiringTables.add(table);
  }

  /** Sets a value, or appends list elements that each follow their length as a varint. */
  public void writeEntry(Manifest.NamespaceId id, StateKey key, ByteWriter value) {
    MemoryTable table = tables.computeIfAbsent(id, _ -> new MemoryTable(resources.memory()));
    long address = table.findEntry(key);
    boolean appends = id.maxListLength() != KeyedStore.NO_LIST;
    table.writeEntry(
        address,
        key,
        appends ? Entry.APPEND : Entry.PUT,
        appends && address != MemoryTable.NO_ENTRY ? NativeEntry.getValueLength(address) : 0,
        value.getArray(),
        0,
        value.getPosition());
  }

  /** Moves the entries from memory to the store. */
  public void flushTables() throws IOException {
    var sources = new ArrayList<RunBatch.Source>();
    tables.forEach(
        (id, table) ->
            sources.add(
                createSource(
                    id,
                    () -> resources.openCursors(id, table, List.of()),
                    table.getSizeBytes(),
                    !runsById.containsKey(id))));
    writeRuns(sources)
        .forEach((id, run) -> runsById.computeIfAbsent(id, _ -> new ArrayList<>()).addFirst(run));
    close();
  }

  /** Leaves the inputs of its merges to the garbage collector. */
  public Manifest finishManifest() throws IOException {
    flushTables();
    var sources = new ArrayList<RunBatch.Source>();
    runsById.forEach(
        (id, runs) -> {
          if (runs.size() > MAX_RUN_COUNT) {
            long dataBytes = Run.sumDataBytes(runs);
            sources.add(
                createSource(
                    id,
                    () -> resources.openCursors(runs, 0, null, Long.MAX_VALUE),
                    dataBytes,
                    true));
          }
        });
    writeRuns(sources).forEach((id, run) -> runsById.put(id, List.of(run)));
    return Manifest.fromRuns(runsById);
  }

  /** Frees the entries that are in memory. */
  @Override
  public void close() {
    tables.values().forEach(MemoryTable::releaseTable);
    tables.clear();
  }

  private RunBatch.Source createSource(
      Manifest.NamespaceId id, Supplier<List<EntryCursor>> layers, long sizeBytes, boolean oldest) {
    OptionalLong expiryTime =
        expiringTables.contains(id.table())
            ? OptionalLong.of(Long.MIN_VALUE)
            : OptionalLong.empty();
    return new RunBatch.Source(id, layers, sizeBytes, oldest, expiryTime, false);
  }

  private Map<Manifest.NamespaceId, Run> writeRuns(List<RunBatch.Source> sources)
      throws IOException {
    return new RunBatch(resources.files(), range, filePrefix + batchCount++ + "-", sources)
        .writeRuns(() -> false);
  }
}
