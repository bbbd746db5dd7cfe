package io.weir.coordinator.state;

import io.weir.api.store.ObjectStore;
import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.LogBinding;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Reads the newest checkpoint of an attempt from its checkpoint log. Blocking. */
public final class LogTail {
  /** The log no longer has the records that the attempt appended. */
  public static final class LostException extends IOException {
    private static final long serialVersionUID = 1;

    public LostException(String message) {
      super(message);
    }
  }

  private LogTail() {}

  /** Returns, by name, the objects that complete the newest durable checkpoint in the store. */
  public static Map<String, byte[]> readNewest(
      ObjectStore store, CheckpointLog log, Deployment deployment) throws IOException {
    Set<String> logIds = LogBinding.listLogIds(store, deployment);
    return logIds.isEmpty()
        ? Map.of()
        : readObjects(log, fetchValidRange(log, logIds), deployment, Long.MAX_VALUE);
  }

  /** Returns, by name, the objects that complete {@code checkpoint} in the store. */
  public static Map<String, byte[]> readCheckpoint(
      ObjectStore store, CheckpointLog log, Deployment deployment, Deployment.Base checkpoint)
      throws IOException {
    int objectCount = checkpoint.placement().countObjects();
    String prefix =
        StoreLayout.getCheckpointPrefix(deployment.job().id())
            + StoreLayout.formatId(checkpoint.checkpointId());
    long storedCount =
        store.listObjects(prefix, "").stream()
            .filter(object -> StoreLayout.parseLastNumber(object.name()) < objectCount)
            .count();
    return storedCount == objectCount
        ? Map.of()
        : readObjects(log, fetchRange(log), deployment, checkpoint.checkpointId());
  }

  private static Map<String, byte[]> readObjects(
      CheckpointLog log, CheckpointLog.Range range, Deployment deployment, long maxCheckpointId)
      throws IOException {
    // One checkpoint is in flight at a time, so one of the two newest is durable.
    var objectsByCheckpoint = new TreeMap<Long, Map<String, byte[]>>();
    log.readObjects(
        range,
        (name, content) -> {
          long checkpointId = StoreLayout.parseCheckpointId(name);
          if (CheckpointIds.getAttempt(checkpointId) == deployment.attempt()
              && checkpointId <= maxCheckpointId) {
            objectsByCheckpoint
                .computeIfAbsent(checkpointId, _ -> new TreeMap<>())
                .put(name, content);
            objectsByCheckpoint.headMap(objectsByCheckpoint.lastKey() - 1).clear();
          }
        });
    var objects = new TreeMap<String, byte[]>();
    for (Map<String, byte[]> checkpoint : objectsByCheckpoint.descendingMap().values()) {
      objects.putAll(checkpoint);
      if (checkpoint.size() == deployment.placement().countObjects()) {
        break;
      }
    }
    return objects;
  }

  private static CheckpointLog.Range fetchRange(CheckpointLog log) throws IOException {
    return log.fetchRange().orElseThrow(() -> new LostException(log + " does not exist"));
  }

  private static CheckpointLog.Range fetchValidRange(CheckpointLog log, Set<String> logIds)
      throws IOException {
    CheckpointLog.Range range = fetchRange(log);
    if (!logIds.equals(Set.of(range.logId()))) {
      throw new LostException(
          "%s was recreated: it has logId=%s instead of %s".formatted(log, range.logId(), logIds));
    }
    if (range.startOffset() > 0 && range.startOffset() == range.endOffset()) {
      throw new LostException(
          "%s was truncated: it has no record before offset=%d".formatted(log, range.endOffset()));
    }
    return range;
  }
}
