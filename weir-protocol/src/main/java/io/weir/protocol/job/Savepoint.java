package io.weir.protocol.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.net.NodeAddress;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Describes a store that holds one checkpoint under the job id {@link #JOB_ID}. It is written last,
 * so a store without it holds no savepoint.
 *
 * @param jobSequence that of the job that wrote it, or 0
 * @param jobStopped true if that job published nothing after the checkpoint
 * @param plan a vertex that it lacks starts with empty state
 * @param workerIndexes the checkpoint object of each task, by vertex index and then by task index
 * @param origin null in format version 1 and in a built savepoint
 * @param channels null if all channels are empty
 */
public record Savepoint(
    String jobName,
    long jobSequence,
    long epochMillis,
    boolean jobStopped,
    long checkpointId,
    JobPlan plan,
    List<List<Integer>> workerIndexes,
    Deployment.@Nullable Origin origin,
    @Nullable Channels channels) {
  public static final String JOB_ID = "savepoint";
  private static final String OBJECT_NAME = "savepoint";

  /** The settings under which the checkpoint's channel state can be restored. */
  public record Channels(int parallelism, List<String> transportOverrides) {}

  /** Describes a checkpoint with empty channels and published output. */
  public Savepoint(
      String jobName,
      long jobSequence,
      long epochMillis,
      boolean jobStopped,
      long checkpointId,
      JobPlan plan,
      List<List<Integer>> workerIndexes) {
    this(
        jobName,
        jobSequence,
        epochMillis,
        jobStopped,
        checkpointId,
        plan,
        workerIndexes,
        null,
        null);
  }

  public static boolean existsIn(ObjectStore store) throws IOException {
    return store.listObjects(OBJECT_NAME, "").stream()
        .anyMatch(object -> object.name().equals(OBJECT_NAME));
  }

  public static Savepoint readFrom(ObjectStore store) throws IOException {
    return StoredFormat.decodeValue(Savepoint.class, store.readObject(OBJECT_NAME));
  }

  public Savepoint withPlan(JobPlan replacement) {
    return new Savepoint(
        jobName,
        jobSequence,
        epochMillis,
        jobStopped,
        checkpointId,
        replacement,
        workerIndexes,
        origin,
        channels);
  }

  public void writeTo(ObjectStore store) throws IOException {
    store.putObject(
        OBJECT_NAME, ObjectContent.wrapBytes(StoredFormat.encodeValue(Savepoint.class, this)));
  }

  /**
   * Returns the checkpoint as a new job's base, with a placement on workers that no cluster has.
   * That job has its own sink progress, so the plan binds it to no destination, unless records or
   * output are on their way there.
   */
  public Deployment.Base createBase() {
    int maxWorkerIndex = workerIndexes.stream().flatMap(List::stream).reduce(-1, Math::max);
    List<NodeAddress> workers =
        IntStream.rangeClosed(0, maxWorkerIndex)
            .mapToObj(index -> new NodeAddress(JOB_ID + "/" + index, 0, "", Map.of()))
            .toList();
    boolean unpublished = origin != null && !origin.published();
    JobPlan statePlan =
        unpublished || channels != null
            ? plan
            : plan.withOperators(
                plan.operators().stream()
                    .filter(operator -> !(operator instanceof OperatorDescription.Sink))
                    .toList());
    return new Deployment.Base(
        checkpointId,
        statePlan,
        new Placement(workers, workerIndexes),
        true,
        findOrigin(),
        channels != null,
        unpublished);
  }

  private Deployment.@Nullable Origin findOrigin() {
    return origin != null || jobSequence == 0
        ? origin
        : new Deployment.Origin(jobName, jobSequence, CheckpointIds.getAttempt(checkpointId), true);
  }
}
