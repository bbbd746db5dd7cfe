package io.weir.coordinator.state;

import io.weir.api.store.ObjectStore;
import io.weir.api.transport.CheckpointLog;
import io.weir.protocol.job.CheckpointIds;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.LogBinding;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.LoggedCheckpoints;
import java.io.IOException;
import java.util.List;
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

  private final Deployment deployment;
  private final long maxCheckpointId;
  private final LogReadPermit permit;
  private final LoggedCheckpoints checkpoints = new LoggedCheckpoints();

  private LogTail(Deployment deployment, long maxCheckpointId, LogReadPermit permit) {
    this.permit = permit;
    this.deployment = deployment;
    this.maxCheckpointId = maxCheckpointId;
  }

  /**
   * Returns, by name, the objects that complete the newest durable checkpoint up to {@code
   * maxCheckpointId} in the store.
   */
  public static Map<String, byte[]> readNewest(
      ObjectStore store,
      CheckpointLog log,
      Deployment deployment,
      long maxCheckpointId,
      LogReadPermit permit)
      throws IOException {
    List<LogBinding> bindings = LogBinding.listBindings(store, deployment);
    Set<String> logIds = LogBinding.selectLogIds(bindings);
    if (logIds.isEmpty()) {
      return Map.of();
    }
    // A failed append can take effect late, so any record may be the newest.
    var tail = new LogTail(deployment, maxCheckpointId, permit);
    log.readObjects(skipEarlierRecords(fetchValidRange(log, logIds), bindings), tail::addFragment);
    return tail.selectObjects();
  }

  /** Throws if {@link #readNewest} needs a log that is unreachable or lost. Reads no record. */
  public static void checkLog(ObjectStore store, CheckpointLog log, Deployment deployment)
      throws IOException {
    Set<String> logIds = LogBinding.selectLogIds(LogBinding.listBindings(store, deployment));
    if (!logIds.isEmpty()) {
      var _ = fetchValidRange(log, logIds);
    }
  }

  /** Returns, by name, the objects that complete {@code checkpoint} in the store. */
  public static Map<String, byte[]> readCheckpoint(
      ObjectStore store,
      CheckpointLog log,
      Deployment deployment,
      Deployment.Base checkpoint,
      LogReadPermit permit)
      throws IOException {
    int objectCount = checkpoint.placement().countObjects();
    String prefix =
        StoreLayout.getCheckpointPrefix(deployment.job().id())
            + StoreLayout.formatId(checkpoint.checkpointId());
    long storedCount =
        store.listObjects(prefix, "").stream()
            .filter(object -> StoreLayout.parseLastNumber(object.name()) < objectCount)
            .count();
    var tail = new LogTail(deployment, checkpoint.checkpointId(), permit);
    if (storedCount < objectCount) {
      log.readObjects(
          skipEarlierRecords(fetchRange(log), LogBinding.listBindings(store, deployment)),
          tail::addFragment);
    }
    return tail.selectObjects();
  }

  private void addFragment(String name, byte[] content) {
    long checkpointId = StoreLayout.parseCheckpointId(name);
    if (CheckpointIds.getAttempt(checkpointId) == deployment.attempt()
        && checkpointId <= maxCheckpointId) {
      permit.addBytes(content.length);
      checkpoints.addFragment(name, content);
      // One checkpoint is in flight at a time, so the one before a fragment's is durable.
      checkpoints.discardBefore(checkpointId - 1);
    }
  }

  /** One of the two newest checkpoints is durable. */
  private Map<String, byte[]> selectObjects() throws IOException {
    int objectCount = deployment.placement().countObjects();
    var selected = new TreeMap<String, byte[]>();
    for (long id : checkpoints.getCheckpointIds().descendingSet().stream().limit(2).toList()) {
      int foundCount = 0;
      for (int index = 0; index < objectCount; index++) {
        byte[] content = checkpoints.readObject(id, index);
        if (content != null) {
          selected.put(StoreLayout.getCheckpointObject(deployment.job().id(), id, index), content);
          foundCount++;
        }
      }
      if (foundCount == objectCount) {
        break;
      }
    }
    return selected;
  }

  /** Returns the part of {@code range} that follows the attempt's first binding to that log. */
  private static CheckpointLog.Range skipEarlierRecords(
      CheckpointLog.Range range, List<LogBinding> bindings) {
    long startOffset =
        bindings.stream()
            .filter(binding -> binding.logId().equals(range.logId()))
            .mapToLong(LogBinding::startOffset)
            .min()
            .orElse(range.endOffset());
    return new CheckpointLog.Range(
        range.logId(),
        Math.clamp(startOffset, range.startOffset(), range.endOffset()),
        range.endOffset());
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
