package io.weir.protocol.job;

import io.weir.codec.DefaultFor;
import java.util.List;
import java.util.Map;

/**
 * What a user submitted. An upgrade or a rescaling replaces it and keeps {@code id} and {@code
 * sequence}.
 *
 * @param id unique to the submission and the region, and a valid object name segment
 * @param sequence the submission time in epoch milliseconds, raised above that of every earlier job
 * @param jarObject the JAR's content-addressed name in the store
 * @param transportOverrides {@code EDGE_PATTERN=NAME} entries; the last match applies
 * @param parallelism the task count of keyed operators, or 0 to derive it from the cluster
 */
public record JobSpec(
    String id,
    long sequence,
    String name,
    String jarObject,
    Map<String, String> parameters,
    List<String> transportOverrides,
    int parallelism,
    RegionRole region) {
  @DefaultFor("region")
  static final RegionRole VERSION_1_REGION = RegionRole.MAIN;

  /** Creates the spec of a job's main region. */
  public JobSpec(
      String id,
      long sequence,
      String name,
      String jarObject,
      Map<String, String> parameters,
      List<String> transportOverrides,
      int parallelism) {
    this(
        id,
        sequence,
        name,
        jarObject,
        parameters,
        transportOverrides,
        parallelism,
        RegionRole.MAIN);
  }

  public JobSpec withParameters(Map<String, String> values) {
    return new JobSpec(
        id, sequence, name, jarObject, values, transportOverrides, parallelism, region);
  }

  public JobSpec withParallelism(int taskCount) {
    return new JobSpec(
        id, sequence, name, jarObject, parameters, transportOverrides, taskCount, region);
  }

  public JobSpec withTransportOverrides(List<String> overrides) {
    return new JobSpec(id, sequence, name, jarObject, parameters, overrides, parallelism, region);
  }

  public JobSpec withRegion(String regionId, RegionRole role) {
    return new JobSpec(
        regionId, sequence, name, jarObject, parameters, transportOverrides, parallelism, role);
  }

  /** Returns the id that users and connectors see, which is that of the main region. */
  public String getSubmissionId() {
    return region.isDeclared() ? id.substring(0, id.lastIndexOf("." + region.name() + ".")) : id;
  }

  /** Returns the id of a declared region, which differs from that of a removed one of its name. */
  public String createRegionId(String regionName, int firstAttempt) {
    return getSubmissionId() + "." + regionName + "." + firstAttempt;
  }

  /** Returns the number by which a worker assigns frames to this region. */
  public long getFrameKey() {
    long key = sequence;
    for (int index = 0; region.isDeclared() && index < id.length(); index++) {
      key = (key ^ id.charAt(index)) * 0x100000001b3L; // FNV-1a
    }
    return key;
  }

  /** Returns a digest of the JAR and of the parameters that can change the job's results. */
  public String computeCodeDigest() {
    return CodeDigests.computeDigest(this);
  }

  /** Returns true if this or an earlier release computed {@code storedDigest} for the same code. */
  public boolean matchesCodeDigest(String storedDigest) {
    return storedDigest.equals(computeCodeDigest())
        || storedDigest.equals(CodeDigests.computeMaskedDigest(this));
  }
}
