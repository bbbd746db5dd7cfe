package io.weir.coordinator.leader;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.job.OperatorDescription;
import io.weir.protocol.job.StoredFormat;
import java.io.IOException;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The restores of a savepoint, recorded in its location. Two clusters share only that and the
 * destinations, whose progress can be deleted. Within a cluster, each sink's shard keeps a more
 * exact record. Blocking.
 */
final class RestoreHistory {
  private static final Logger LOGGER = LoggerFactory.getLogger(RestoreHistory.class);
  private static final String PREFIX = "restores/";

  /** The stored form of one restore. */
  record Restore(List<Output> outputs) {}

  record Output(String sinkId, String destination) {}

  private final ObjectStore savepoint;
  private final ObjectStore cluster;
  private final String jobId;
  private final List<Output> outputs;

  RestoreHistory(ObjectStore savepoint, ObjectStore cluster, PlannedRegions planned) {
    this.savepoint = savepoint;
    this.cluster = cluster;
    jobId = planned.describeJob().jobId();
    outputs =
        planned.regions().stream()
            .flatMap(region -> region.plan().operators().stream())
            .<Output>mapMulti(
                (operator, consumer) -> {
                  if (operator instanceof OperatorDescription.Sink sink
                      && !sink.destination().isEmpty()) {
                    consumer.accept(new Output(sink.id(), sink.destination()));
                  }
                })
            .toList();
  }

  /** Refuses the job if another cluster has restored the savepoint to one of its destinations. */
  void checkFirstRestore() throws IOException {
    for (ObjectInfo object : savepoint.listObjects(PREFIX, "")) {
      String name = object.name();
      if (cluster.listObjects(name, "").stream().anyMatch(own -> own.name().equals(name))) {
        continue;
      }
      for (Output output :
          StoredFormat.decodeValue(Restore.class, savepoint.readObject(name)).outputs()) {
        if (outputs.contains(output)) {
          throw new RefusalException(
              ("job %s of another cluster has restored the savepoint to %s, so this job would repeat output:"
                      + " use a later savepoint, or pass --allow-repeated-output. If that job has published"
                      + " nothing there, delete %s in the savepoint")
                  .formatted(name.substring(PREFIX.length()), output.destination(), name));
        }
      }
    }
  }

  /** Checks after the write, so that at most one of several concurrent restores passes. */
  void recordFirstRestore() throws IOException {
    recordRestore();
    try {
      checkFirstRestore();
    } catch (IOException | RefusalException exception) {
      try {
        savepoint.deleteObjects(List.of(PREFIX + jobId));
      } catch (IOException deletionFailure) {
        exception.addSuppressed(deletionFailure);
      }
      throw exception;
    }
  }

  /** A savepoint that this cluster cannot write to remains restorable. */
  void recordRestore() throws IOException {
    if (outputs.isEmpty()) {
      return;
    }
    ObjectContent content =
        ObjectContent.wrapBytes(StoredFormat.encodeValue(Restore.class, new Restore(outputs)));
    cluster.putObject(PREFIX + jobId, content);
    try {
      savepoint.putObject(PREFIX + jobId, content);
    } catch (IOException exception) {
      LOGGER.warn(
          "cannot record the restore by job={} in its savepoint: {}", jobId, exception.toString());
    }
  }
}
