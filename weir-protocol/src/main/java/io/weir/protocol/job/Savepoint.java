package io.weir.protocol.job;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Describes a store that holds one checkpoint under the job id {@link #JOB_ID}. It is written last,
 * so a store without it holds no savepoint. Each declared region has a further one.
 *
 * @param jobSequence that of the job that wrote it, or 0
 * @param jobStopped true if that job published nothing after the checkpoint
 * @param plan a vertex that it lacks starts with empty state
 * @param workerIndexes the checkpoint object of each task, by vertex index and then by task index
 * @param origin null in format version 1 and in a built savepoint
 * @param channels null if all channels are empty
 * @param codeDigest the job's {@link JobSpec#computeCodeDigest}. Releases up to 0.3.0 stored it
 *     only if the regions were at unequal offsets.
 * @param equalOffsets applies only with a {@code codeDigest}; see {@link #hasUnequalOffsets}
 * @param declaredRegionNames empty, except in the description of the main region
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
    @Nullable Channels channels,
    @Nullable String codeDigest,
    boolean equalOffsets,
    List<String> declaredRegionNames) {
  public static final String JOB_ID = "savepoint";
  private static final String OBJECT_NAME = JOB_ID;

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
        null,
        null,
        false,
        List.of());
  }

  public static boolean existsIn(ObjectStore store) throws IOException {
    return store.listObjects(OBJECT_NAME, "").stream()
        .anyMatch(object -> object.name().equals(OBJECT_NAME));
  }

  public static Savepoint readFrom(ObjectStore store) throws IOException {
    return StoredFormat.decodeValue(Savepoint.class, store.readObject(OBJECT_NAME));
  }

  /** Returns the version in which {@code store} has a savepoint, or 0 if it has none. */
  public static int readFormatVersion(ObjectStore store) throws IOException {
    return existsIn(store) ? StoredFormat.getVersion(store.readObject(OBJECT_NAME)) : 0;
  }

  /** Returns the descriptions of all regions by name. */
  public static Map<String, Savepoint> readRegions(ObjectStore store) throws IOException {
    Savepoint main = readFrom(store);
    var regions = new TreeMap<>(Map.of(RegionRole.MAIN.name(), main));
    for (String name : main.declaredRegionNames) {
      regions.put(
          name, StoredFormat.decodeValue(Savepoint.class, store.readObject(getRegionId(name))));
    }
    return regions;
  }

  /** Returns the job id of a region's objects, which is also the name of its description. */
  public static String getRegionId(String regionName) {
    return new RegionRole(regionName, List.of()).qualifyName(JOB_ID);
  }

  /** Returns true if the regions may be at different offsets of a shared source. */
  public boolean hasUnequalOffsets() {
    return codeDigest != null && !equalOffsets;
  }

  /** Returns true if the savepoint is known to have been written by the code of {@code spec}. */
  public boolean hasCodeOf(JobSpec spec) {
    return codeDigest != null && spec.matchesCodeDigest(codeDigest);
  }

  public Savepoint withPlan(JobPlan replacement) {
    return withDescription(replacement, null);
  }

  /**
   * Returns this savepoint with another plan, and with the digest of {@code writer} if it has none.
   */
  public Savepoint withDescription(JobPlan replacement, @Nullable JobSpec writer) {
    return new Savepoint(
        jobName,
        jobSequence,
        epochMillis,
        jobStopped,
        checkpointId,
        replacement,
        workerIndexes,
        origin,
        channels,
        codeDigest == null && writer != null ? writer.computeCodeDigest() : codeDigest,
        !hasUnequalOffsets(),
        declaredRegionNames);
  }

  public void writeTo(ObjectStore store) throws IOException {
    writeTo(store, RegionRole.MAIN.name());
  }

  public void writeTo(ObjectStore store, String regionName) throws IOException {
    store.putObject(
        getRegionId(regionName),
        ObjectContent.wrapBytes(StoredFormat.encodeValue(Savepoint.class, this)));
  }

  /**
   * Returns the checkpoint as a new job's base, with a placement on workers that no cluster has.
   * That job has its own sink progress, so the plan binds it to no destination, unless records or
   * output are on their way there.
   */
  public Deployment.Base createBase() {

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
        Placement.ofObjects(workerIndexes),
        true,
        findOrigin(),
        channels != null,
        unpublished,
        hasUnequalOffsets());
  }

  private Deployment.@Nullable Origin findOrigin() {
    Deployment.Origin job =
        origin != null || jobSequence == 0
            ? origin
            : new Deployment.Origin(
                jobName, jobSequence, CheckpointIds.getAttempt(checkpointId), true);
    return job == null ? null : job.addDestinations(collectDestinations());
  }

  /** Returns the names of the destinations by sink id, where known. */
  public Map<String, String> collectDestinations() {
    var destinations =
        new TreeMap<String, String>(origin == null ? Map.of() : origin.destinationBySinkId());
    for (OperatorDescription operator : plan.operators()) {
      if (operator instanceof OperatorDescription.Sink sink && !sink.destination().isEmpty()) {
        destinations.put(sink.id(), sink.destination());
      }
    }
    return destinations;
  }
}
