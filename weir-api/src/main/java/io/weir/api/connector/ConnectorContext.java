package io.weir.api.connector;

/**
 * Identifies the operator that a reader or writer works for.
 *
 * @param jobName for a writer that continues a savepoint's output, that of the original job
 * @param jobId unique to one submission: a later job of the same name has another id
 * @param jobSequence greater for each later submission, so that (jobSequence, attempt) orders all
 *     writers of one job name
 * @param attempt raised at every rollback or change of placement. It is 0 in a warm-up, whose
 *     reader can be polled beside the running one and is never acknowledged. Such a reader must not
 *     fence another.
 * @param memoryBytes the buffer memory that this reader or writer may hold
 * @param declaredRegion the name of the operator's region, or "" in the main one. A server's quota
 *     for the main region should not throttle another.
 * @param replicaZone the zone whose replica of the log a reader should prefer, or "" for none
 */
public record ConnectorContext(
    String jobName,
    String jobId,
    long jobSequence,
    int attempt,
    String operatorId,
    long memoryBytes,
    String declaredRegion,
    String replicaZone) {
  /** Creates a context without a {@code replicaZone}. */
  public ConnectorContext(
      String jobName,
      String jobId,
      long jobSequence,
      int attempt,
      String operatorId,
      long memoryBytes,
      String declaredRegion) {
    this(jobName, jobId, jobSequence, attempt, operatorId, memoryBytes, declaredRegion, "");
  }

  /** Creates the context of an operator in the main region. */
  public ConnectorContext(
      String jobName,
      String jobId,
      long jobSequence,
      int attempt,
      String operatorId,
      long memoryBytes) {
    this(jobName, jobId, jobSequence, attempt, operatorId, memoryBytes, "");
  }

  public ConnectorContext withReplicaZone(String zone) {
    return new ConnectorContext(
        jobName, jobId, jobSequence, attempt, operatorId, memoryBytes, declaredRegion, zone);
  }
}
