package io.weir.protocol.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.util.HashMap;
import java.util.Set;
import java.util.TreeSet;

/**
 * Names the log that a worker appends to from {@code checkpointId} on. It is an empty object in the
 * store, from which a recovery learns whether it needs a log, and whether that has been replaced.
 */
public record LogBinding(String jobId, long checkpointId, int objectIndex, String logId) {
  /** The worker writes only to the store. Its name sorts first within a checkpoint. */
  public static final String NO_LOG = "";

  /** Returns the ids of the logs that the workers of {@code deployment} are bound to. */
  public static Set<String> listLogIds(ObjectStore store, Deployment deployment)
      throws IOException {
    String prefix = getPrefix(deployment.job().id());
    var logIdsByObjectIndex = new HashMap<String, String>();
    for (ObjectInfo object : store.listObjects(prefix, "")) {
      String[] fields = object.name().substring(prefix.length()).split("-", -1);
      if (CheckpointIds.getAttempt(Long.parseLong(fields[0])) == deployment.attempt()) {
        logIdsByObjectIndex.put(fields[1], fields[2]);
      }
    }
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
    store.putObject(
        getPrefix(jobId) + StoreLayout.formatId(checkpointId) + "-" + objectIndex + "-" + logId,
        ObjectContent.wrapBytes(new byte[0]));
  }

  private static String getPrefix(String jobId) {
    return StoreLayout.getJobPrefix(jobId) + "log-bindings/";
  }
}
