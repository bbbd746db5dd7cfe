package io.weir.coordinator.leader;

import io.weir.api.connector.DestinationIdentity;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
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

  /** The server's id, if it is known, follows the name in {@code destination} after a NUL. */
  record Output(String sinkId, String destination) {
    static Output encodeSink(RestoredSink sink) {
      String serverId = sink.identity().serverId();
      return new Output(
          sink.sinkId(), sink.destination() + (serverId.isEmpty() ? "" : "\0" + serverId));
    }

    RestoredSink decodeSink() {
      String[] parts = destination.split("\0", 2);
      return new RestoredSink(
          sinkId, parts[0], new DestinationIdentity(parts.length > 1 ? parts[1] : "", List.of()));
    }
  }

  private final ObjectStore savepoint;
  private final ObjectStore cluster;
  private final String jobId;
  private final List<RestoredSink> sinks;

  RestoreHistory(ObjectStore savepoint, ObjectStore cluster, PlannedRegions planned) {
    this.savepoint = savepoint;
    this.cluster = cluster;
    jobId = planned.describeJob().jobId();
    sinks =
        planned.regions().stream()
            .flatMap(region -> RestoredSink.listSinks(region.plan()))
            .filter(sink -> !sink.destination().isEmpty())
            .toList();
  }

  /** Refuses the job if another cluster has restored the savepoint to one of its destinations. */
  void checkFirstRestore() throws IOException {
    for (ObjectInfo object : savepoint.listObjects(PREFIX, "")) {
      String name = object.name();
      if (cluster.listObjects(name, "").stream().anyMatch(own -> own.name().equals(name))) {
        continue;
      }
      String otherJobId = name.substring(PREFIX.length());
      for (Output output :
          StoredFormat.decodeValue(Restore.class, savepoint.readObject(name)).outputs()) {
        RestoredSink other = output.decodeSink();
        if (sinks.stream().anyMatch(sink -> sink.mayShareDestination(otherJobId, other))) {
          throw new RefusalException(
              ("job %s of another cluster has restored the savepoint to %s, so this job would repeat output:"
                      + " use a later savepoint, or pass --allow-repeated-output. If that job has published"
                      + " nothing there, delete %s in the savepoint")
                  .formatted(otherJobId, other.destination(), name));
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
    if (sinks.isEmpty()) {
      return;
    }
    ObjectContent content =
        ObjectContent.wrapBytes(
            StoredFormat.encodeValue(
                Restore.class, new Restore(sinks.stream().map(Output::encodeSink).toList())));
    cluster.putObject(PREFIX + jobId, content);
    try {
      savepoint.putObject(PREFIX + jobId, content);
    } catch (IOException exception) {
      LOGGER.warn(
          "cannot record the restore by job={} in its savepoint: {}", jobId, exception.toString());
    }
  }
}
