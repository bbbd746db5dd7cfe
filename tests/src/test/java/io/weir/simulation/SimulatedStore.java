package io.weir.simulation;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.CheckpointReferences;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A store whose calls can fail. A failed write takes effect at once, seconds later or never, and a
 * power loss undoes the deletions, which are never synced.
 */
final class SimulatedStore implements ObjectStore {
  private final EventQueue queue;
  private final CommitHistory commits;
  private final NavigableMap<String, byte[]> objects = new TreeMap<>();
  private final Map<String, byte[]> unsyncedDeletions = new TreeMap<>();
  private final Set<String> unlistedNames = new HashSet<>();
  private long errorsUntilMillis;
  private int errorOdds = 1;

  /** The files that a compaction has written and the collector has deleted. */
  int collectedCompactionCount;

  /** Selects the objects whose {@link #putIfAbsent} fails, and stays in {@link #delayedWrites}. */
  Predicate<String> delayFilter = _ -> false;

  final List<Runnable> delayedWrites = new ArrayList<>();

  /** Selects the prefixes whose listing fails. */
  Predicate<String> listingErrorFilter = _ -> false;

  int stripeBytes = ObjectStore.super.getStripeBytes();

  /** False for tests that damage checkpoint objects themselves. */
  boolean reportsReplacements;

  /** Receives the name of each object before {@link #putObject} writes it. */
  Consumer<String> writeListener = _ -> {};

  SimulatedStore(EventQueue queue, CommitHistory commits) {
    this.queue = queue;
    this.commits = commits;
  }

  /** Fails one call in {@code odds} for {@code durationMillis}. */
  void startErrors(int durationMillis, int odds) {
    errorsUntilMillis = queue.getMillis() + durationMillis;
    errorOdds = odds;
  }

  /** Omits an object from listings, as if it had been written to a copy of the store. */
  void hideObject(String name) {
    unlistedNames.add(name);
  }

  void revealObject(String name) {
    unlistedNames.remove(name);
  }

  void revealObjects() {
    unlistedNames.clear();
  }

  /** Returns an action that replaces all objects with the present ones. */
  Runnable createBackup() {
    var backup = new TreeMap<>(objects);
    return () -> {
      objects.clear();
      objects.putAll(backup);
    };
  }

  void undoDeletions() {
    unsyncedDeletions.forEach(
        (name, bytes) -> {
          if (queue.random.nextBoolean()) {
            objects.putIfAbsent(name, bytes);
          }
        });
    unsyncedDeletions.clear();
  }

  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    writeListener.accept(name);
    var bytes = new ByteArrayOutputStream();
    content.writeTo(Channels.newChannel(bytes));
    applyWrite(
        () -> {
          byte[] previous = objects.put(name, bytes.toByteArray());
          if (isCheckpointObject(name)) {
            if (reportsReplacements
                && previous != null
                && !Arrays.equals(previous, objects.get(name))) {
              queue.reportViolation("P6: object=" + name + " is replaced with other bytes");
            }
            commits.getOwner(name).recordWrite(StoreLayout.parseCheckpointId(name));
          }
        });
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    if (delayFilter.test(name)) {
      delayedWrites.add(() -> objects.putIfAbsent(name, content));
      throw new IOException("injected timeout");
    }
    boolean absent = !objects.containsKey(name);
    applyWrite(() -> objects.putIfAbsent(name, content));
    return absent;
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    injectError();
    byte[] bytes = objects.get(name);
    if (bytes == null) {
      throw new NoSuchFileException(name);
    }
    return bytes;
  }

  @Override
  public void readRange(String name, long offset, ByteBuffer target) throws IOException {
    target.put(readObject(name), (int) offset, target.remaining());
  }

  @Override
  public List<ObjectInfo> listObjects(String prefix, String startAfter) throws IOException {
    injectError();
    if (listingErrorFilter.test(prefix)) {
      throw new IOException("injected denial");
    }
    return objects.subMap(prefix, prefix + Character.MAX_VALUE).entrySet().stream()
        .filter(object -> object.getKey().compareTo(startAfter) > 0)
        .filter(object -> !unlistedNames.contains(object.getKey()))
        .map(object -> new ObjectInfo(object.getKey(), object.getValue().length))
        .toList();
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    Set<String> required = listRequiredObjects();
    for (String name : names) {
      if (required.contains(name)) {
        queue.reportViolation(
            "P6: object=" + name + ", which the committed checkpoint needs, is deleted");
      }
      collectedCompactionCount += name.matches(".*/files/.*-c[0-9]+") ? 1 : 0;
      applyWrite(() -> deleteObject(name));
    }
  }

  @Override
  public int getStripeBytes() {
    return stripeBytes;
  }

  @Override
  public void close() {}

  /** Reads the committed checkpoints of the active regions, without injected errors. */
  private Set<String> listRequiredObjects() throws IOException {
    var names = new HashSet<String>();
    long untilMillis = errorsUntilMillis;
    errorsUntilMillis = 0;
    try {
      for (RegionRecord record : commits.getRecords()) {
        long checkpointId = commits.getRegion(record.deployment().job()).getCommittedId();
        int objectCount = 0;
        while (record.isActive()
            && objects.containsKey(
                StoreLayout.getCheckpointObject(record.getRegionId(), checkpointId, objectCount))) {
          objectCount++;
        }
        names.addAll(
            new CheckpointReferences(this, record.getRegionId(), checkpointId, objectCount)
                .listRequiredNames());
      }
      return names;
    } finally {
      errorsUntilMillis = untilMillis;
    }
  }

  /** A delayed deletion takes effect after later commits. */
  private void deleteObject(String name) {
    for (RegionRecord record : commits.getRecords()) {
      if (record.isActive()
          && name.startsWith(StoreLayout.getCheckpointPrefix(record.getRegionId()))
          && StoreLayout.parseCheckpointId(name) == commits.getOwner(name).getCommittedId()) {
        queue.reportViolation("P6: object=" + name + " of the committed checkpoint is deleted");
      }
    }
    byte[] bytes = objects.remove(name);
    if (bytes != null) {
      unsyncedDeletions.put(name, bytes);
    }
  }

  private void applyWrite(Runnable write) throws IOException {
    try {
      injectError();
    } catch (IOException exception) {
      queue.applyFailedWrite(write);
      throw exception;
    }
    write.run();
  }

  private void injectError() throws IOException {
    if (queue.getMillis() < errorsUntilMillis && queue.random.nextInt(errorOdds) == 0) {
      throw new IOException("injected");
    }
  }

  private static boolean isCheckpointObject(String name) {
    return name.contains("/checkpoints/");
  }
}
