package io.weir.protocol.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Names the log that a worker appends to from {@code checkpointId} on. It is an empty object in the
 * store, from which a recovery learns whether it needs a log, and whether that has been replaced.
 *
 * @param startOffset the log's end before the worker's first append. A store from a backup reuses
 *     attempts, so an earlier record may have the name of one of this attempt's objects.
 */
public record LogBinding(
    String jobId, long checkpointId, int objectIndex, String logId, long startOffset) {
  /** The worker writes only to the store. Its name sorts first within a checkpoint. */
  public static final String NO_LOG = "";

  /** Returns the bindings of the workers of {@code deployment}, the oldest first. */
  public static List<LogBinding> listBindings(ObjectStore store, Deployment deployment)
      throws IOException {
    String jobId = deployment.job().id();
    return store.listObjects(getPrefix(jobId), "").stream()
        .flatMap(object -> parseName(jobId, object.name()).stream())
        .filter(binding -> CheckpointIds.getAttempt(binding.checkpointId) == deployment.attempt())
        .toList();
  }

  /** Returns nothing for an object that is no binding. */
  public static Optional<LogBinding> parseName(String jobId, String objectName) {
    String prefix = getPrefix(jobId);
    if (!objectName.startsWith(prefix)) {
      return Optional.empty();
    }
    String[] fields = objectName.substring(prefix.length()).split("-", -1);
    return Optional.of(
        new LogBinding(
            jobId,
            Long.parseLong(fields[0]),
            Integer.parseInt(fields[1]),
            fields[2],
            fields.length > 3 ? Long.parseLong(fields[3]) : 0));
  }

  /** Returns the ids of the logs that the workers are bound to after {@code bindings}. */
  public static Set<String> selectLogIds(List<LogBinding> bindings) {
    var logIdsByObjectIndex = new HashMap<Integer, String>();
    bindings.forEach(binding -> logIdsByObjectIndex.put(binding.objectIndex, binding.logId));
    var logIds = new TreeSet<>(logIdsByObjectIndex.values());
    logIds.remove(NO_LOG);
    return logIds;
  }

  /** Deletes the bindings of the attempts before {@code attempt}. */
  public static void deleteEarlier(ObjectStore store, String jobId, int attempt)
      throws IOException {
    store.deleteObjects(
        store.listObjects(getPrefix(jobId), "").stream()
            .map(ObjectInfo::name)
            .filter(name -> StoreLayout.parseCheckpointId(name) < CheckpointIds.getFirstId(attempt))
            .toList());
  }

  public void writeTo(ObjectStore store) throws IOException {
    store.putObject(getObjectName(), ObjectContent.wrapBytes(new byte[0]));
  }

  public String getObjectName() {
    return getPrefix(jobId)
        + StoreLayout.formatId(checkpointId)
        + "-"
        + objectIndex
        + "-"
        + logId
        + (startOffset == 0 ? "" : "-" + startOffset);
  }

  private static String getPrefix(String jobId) {
    return StoreLayout.getJobPrefix(jobId) + "log-bindings/";
  }
}
