package io.weir.coordinator.commit;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.health.CommitProgress;
import io.weir.coordinator.health.WorkerLinks;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.SourceDirective;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits the proposals of one attempt's root, and sends it the leader's directives. */
public final class RootSession {
  private final CommitLog log;
  private final WorkerLinks links;
  private final CommitVerifier verifier;
  private final CommitGroup group;
  private final HaltState halts;
  private final CommitProgress progress;
  private final RegionRecord record;
  private long proposedCheckpointId;
  private @Nullable CommitProposal latestProposal;
  private @Nullable CommitProposal committedProposal;
  private List<SourceDirective> sentDirectives = List.of();
  private boolean closed;

  public RootSession(
      CommitLog log,
      WorkerLinks links,
      CommitVerifier verifier,
      CommitGroup group,
      HaltState halts,
      CommitProgress progress,
      RegionRecord record) {
    this.log = log;
    this.links = links;
    this.verifier = verifier;
    this.group = group;
    this.halts = halts;
    this.progress = progress;
    this.record = record;
  }

  public boolean hasProposed() {
    return latestProposal != null;
  }

  public boolean hasFinished() {
    return committedProposal != null && committedProposal.finished();
  }

  /** Returns why the attempt must not commit, or null. */
  public @Nullable String findStoreMismatch() {
    return verifier.getMismatch();
  }

  /** Returns why the check of the last proposal has no result, or null. */
  public @Nullable String findStoreError() {
    return verifier.getStoreError();
  }

  /** Returns the last commit that the root has reported, which the replicated log may lack. */
  long getRootCommittedId() {
    return latestProposal == null ? 0 : latestProposal.committedId();
  }

  /** See {@link CommitVerifier#getMaxBaseId}. */
  long getMaxBaseId(long reportedId) {
    return verifier.getMaxBaseId(reportedId);
  }

  public SharedSources.Copy describeCopy() {
    return new SharedSources.Copy(record.deployment().job().region(), committedProposal);
  }

  /** Returns the checkpoint at which the attempt has halted for the pending request, or null. */
  public CommitProposal.@Nullable Aligned findAligned() {
    if (committedProposal == null || !halts.requiresHalt()) {
      return null;
    }
    long requestId = halts.getRequestId(record.version());
    CommitProposal.Aligned aligned =
        committedProposal.finished()
            ? new CommitProposal.Aligned(requestId, committedProposal.checkpointId(), true)
            : committedProposal.aligned();
    return aligned != null && aligned.requestId() == requestId ? aligned : null;
  }

  /** Runs {@code listener} after the answer to {@code proposal}. */
  public void handleProposal(CommitProposal proposal, Runnable listener) {
    if (proposal.checkpointId() <= proposedCheckpointId) {
      answerProposal(proposal, listener);
      return;
    }
    latestProposal = proposal;
    if (!group.allowsCommit()) {
      return; // The root repeats the proposal.
    }
    verifier.verifyProposal(
        getCommittedId(),
        proposal,
        () -> {
          if (!group.allowsCommit()) {
            return; // Another region is returning to the cut.
          }
          if (proposal.checkpointId() <= proposedCheckpointId) {
            return; // A repetition of the proposal has overtaken this check.
          }
          commitProposal(proposal, listener);
          CommitProposal latest = requireNonNull(latestProposal);
          if (latest.checkpointId() > proposedCheckpointId) {
            handleProposal(latest, listener);
          }
        });
  }

  /** Sends a directive if another region's commit has changed it. */
  public void refreshDirective() {
    if (!sentDirectives.equals(group.createDirectives(record.deployment().job().region()))) {
      sendDirective();
    }
  }

  public void sendDirective() {
    if (record.state() == RegionRecord.State.RUNNING) {
      sentDirectives = group.createDirectives(record.deployment().job().region());
      sendToRoot(
          new ControlMessage.Directive(
              record.getRegionId(),
              record.deployment().attempt(),
              Math.min(getCommittedId(), halts.getMaxNotifiedCheckpointId()),
              halts.getRequestId(record.version()),
              halts.requiresHalt(),
              sentDirectives));
    }
  }

  /** Runs {@code listener} once the attempt can commit no further checkpoint. */
  public void fenceAttempt(Runnable listener) {
    sendToRoot(new ControlMessage.Suspend(record.getRegionId(), record.deployment().attempt()));
    log.appendFence(record.deployment(), listener);
  }

  /** Call it once a later record is in effect. A commit that completes then gets no answer. */
  public void closeSession() {
    closed = true;
  }

  private void commitProposal(CommitProposal proposal, Runnable listener) {
    proposedCheckpointId = Math.max(proposedCheckpointId, proposal.checkpointId());
    log.commitCheckpoint(
        record.deployment(),
        proposal.checkpointId(),
        () -> {
          progress.recordCommit();
          answerProposal(proposal, listener);
        });
  }

  private void answerProposal(CommitProposal proposal, Runnable listener) {
    if (closed) {
      return;
    }
    if (getCommittedId() == proposal.checkpointId()) {
      committedProposal = proposal;
    }
    sendDirective();
    List<String> verifiedNames = verifier.listVerifiedNames();
    if (!verifiedNames.isEmpty()) {
      sendToRoot(
          new ControlMessage.Verification(
              record.getRegionId(), record.deployment().attempt(), verifiedNames));
    }
    limitInterval(proposal);
    listener.run();
  }

  /** The proposals repeat the root's limit, so a lost message or a new leader needs no state. */
  private void limitInterval(CommitProposal proposal) {
    Deployment deployment = record.deployment();
    long limitMillis = deployment.job().region().isDeclared() ? 0 : log.computeMinIntervalMillis();
    if (limitMillis <= deployment.plan().checkpointIntervalMillis()) {
      limitMillis = 0;
    }
    if (limitMillis != proposal.intervalLimitMillis()) {
      sendToRoot(
          new ControlMessage.LimitInterval(
              record.getRegionId(), deployment.attempt(), limitMillis));
    }
  }

  private void sendToRoot(ControlMessage message) {
    links.sendMessage(
        record.deployment().placement().workers().getFirst(), message.encodeMessage());
  }

  private long getCommittedId() {
    return log.getCommittedId(record.getRegionId());
  }
}
