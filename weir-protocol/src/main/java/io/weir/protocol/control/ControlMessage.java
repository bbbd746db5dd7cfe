package io.weir.protocol.control;

import io.weir.protocol.concurrent.CpuTimes;
import io.weir.protocol.format.WireFormat;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.AttemptReport;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.SourceDirective;
import io.weir.protocol.net.Network;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A message between a worker and a coordinator. Both sides repeat their current state instead of
 * acknowledging, so that lost messages and leader changes need no further protocol.
 */
public sealed interface ControlMessage {
  WireFormat<ControlMessage> FORMAT = new WireFormat<>(ControlMessage.class);

  /**
   * Sent by a worker periodically and at every change. {@code reports} is empty in most, and {@code
   * stallScore} is that of {@link StallMeter}. {@code cpuTimes} are those at the last report.
   */
  record Heartbeat(
      int threadCount,
      long heapBytes,
      Exclusion exclusion,
      int stallScore,
      CpuTimes cpuTimes,
      List<AttemptStatus> attempts,
      List<Suspicion> suspicions,
      List<AttemptReport> reports)
      implements ControlMessage {}

  /**
   * Sent every {@link KeepaliveHistory#INTERVAL_MILLIS}, for the regions that request it.
   *
   * @param repeatedStallScore see {@link StallMeter#getRepeatedScore}
   */
  record Keepalive(List<String> regionIds, int repeatedStallScore) implements ControlMessage {}

  /** Sent to a standby after each of its warm-ups, and to the worker that it would replace. */
  record RequestKeepalives(String regionId) implements ControlMessage {}

  /** Sent by a root at once. Its heartbeats repeat it. */
  record Proposal(CommitProposal proposal) implements ControlMessage {}

  /** {@code job} is null after an {@code error}. See {@link RefusalRequest} for {@code refusal}. */
  record PlanResponse(long requestId, @Nullable PlannedJob job, String error, String refusal)
      implements ControlMessage {}

  record PlanRequest(long requestId, JobSpec job, int threadCount, @Nullable JobPlan previousPlan)
      implements ControlMessage {}

  /** Answered with a {@link PlanResponse}. */
  record WarmUpRequest(long requestId, Deployment deployment) implements ControlMessage {}

  /** Answered with a {@link PlanResponse}. */
  record DescribeRequest(long requestId, JobSpec job, JobPlan plan) implements ControlMessage {}

  /** Answered with a {@link PlanResponse}, whose {@code refusal} is the result. */
  record RefusalRequest(long requestId, JobSpec job, JobPlan plan) implements ControlMessage {}

  /** Answered like a {@link RefusalRequest}. Needs format 5. */
  record KeyComparisonRequest(
      long requestId, JobSpec job, JobPlan plan, JobSpec previousJob, JobPlan previousPlan)
      implements ControlMessage {}

  /** Answered with a {@link PlanResponse}. */
  record RestoreCheckRequest(long requestId, Deployment deployment) implements ControlMessage {}

  /** Answered with a {@link PlanResponse}, whose plan is empty. */
  record ConnectionCheckRequest(long requestId, JobSpec job) implements ControlMessage {}

  /** Answered with {@link StoreReached} once a write to the store has succeeded. */
  record ProbeStore() implements ControlMessage {}

  /** {@code stalledWriteBytes} is the size of a larger write that fails or is overdue, or 0. */
  record StoreReached(long stalledWriteBytes) implements ControlMessage {}

  /** Answered with {@link LargeWriteResult}, unless an earlier probe is in progress. */
  record ProbeLargeWrite(long sizeBytes) implements ControlMessage {}

  record LargeWriteResult(long sizeBytes, boolean stored) implements ControlMessage {}

  record Deploy(Deployment deployment) implements ControlMessage {}

  record Stop(String jobId, int attempt) implements ControlMessage {}

  /** Ignored by a worker that knows a later {@code term}, since a link can delay it for minutes. */
  record Exclude(Exclusion exclusion, long term) implements ControlMessage {}

  /** A new leader's first message to each worker, which it repeats to report its wall clock. */
  record AnnounceTerm(long term, long epochMillis) implements ControlMessage {}

  /** Sent to a root. If {@code halt} is false, no request up to {@code requestId} is in force. */
  record Directive(
      String jobId,
      int attempt,
      long committedCheckpointId,
      long requestId,
      boolean halt,
      List<SourceDirective> sources)
      implements ControlMessage {}

  /** Sent to a root: the leader has verified these references of the attempt's proposals. */
  record Verification(String jobId, int attempt, List<String> objectNames)
      implements ControlMessage {}

  /** See {@link io.weir.protocol.job.JobHost#throttleTasks}. */
  record Throttle(String jobId, int attempt, double taskShare) implements ControlMessage {}

  /** Sent to a root whose proposal has another limit. */
  record LimitInterval(String jobId, int attempt, long minIntervalMillis)
      implements ControlMessage {}

  /** Sent to a root whose attempt is about to be replaced. */
  record Suspend(String jobId, int attempt) implements ControlMessage {}

  /**
   * Says why a worker ends by itself. Each replica answers with {@link CrashRecorded}.
   *
   * @param threadAttempt the one that the failed thread worked for, or null if that is unknown
   * @param suspectJobIds in the latter case, the regions whose code that thread may have run
   * @param threadOwnerIds the regions that have started threads in the process, also ended ones
   */
  record CrashReport(
      String workerId,
      @Nullable AttemptId threadAttempt,
      List<String> suspectJobIds,
      List<String> threadOwnerIds,
      boolean outOfMemory,
      String cause,
      String stackTrace)
      implements ControlMessage {
    public CrashReport withSuspects(List<String> jobIds, List<String> ownerIds) {
      return new CrashReport(
          workerId, threadAttempt, jobIds, ownerIds, outOfMemory, cause, stackTrace);
    }
  }

  record CrashRecorded() implements ControlMessage {}

  /**
   * Has no effect on a worker. A link connects, and reports silence, only once it has a message.
   */
  record ProbeLink() implements ControlMessage {}

  /** One attempt on the sending worker. */
  record AttemptStatus(
      String jobId,
      int attempt,
      boolean running,
      @Nullable JobError failure,
      @Nullable CommitProposal proposal) {}

  /**
   * A peer that the sending worker cannot reach.
   *
   * @param silenceMillis with {@code processEnded}, the time since the refused connection
   * @param linkCount the number of workers to which the sender has links, reachable or not
   */
  record Suspicion(NodeAddress peer, boolean processEnded, long silenceMillis, int linkCount) {}

  static ControlMessage decodeMessage(byte[] message) {
    return FORMAT.decodeMessage(message);
  }

  default byte[] encodeMessage() {
    return FORMAT.encodeMessage(Network.COORDINATOR_PROTOCOL, this);
  }
}
