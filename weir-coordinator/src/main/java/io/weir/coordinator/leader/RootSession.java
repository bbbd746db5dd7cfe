package io.weir.coordinator.leader;

import static java.util.Objects.requireNonNull;

import io.weir.coordinator.state.LogEntry;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.CommitProposal;
import io.weir.protocol.job.SourceDirective;
import io.weir.protocol.net.NodeAddress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Commits the proposals of one attempt's root, and sends it the leader's directives. */
final class RootSession {
  private final LeaderContext context;
  private final JobSupervisor group;
  private final HaltController halts;
  private final RegionRecord record;
  final CommitVerifier verifier;
  private long proposedCheckpointId;
  private @Nullable CommitProposal latestProposal;
  private @Nullable CommitProposal committedProposal;
  private List<SourceDirective> sentDirectives = List.of();

  RootSession(
      LeaderContext context, JobSupervisor group, HaltController halts, RegionRecord record) {
    this.context = context;
    this.group = group;
    this.halts = halts;
    this.record = record;
    verifier = new CommitVerifier(context, record.deployment());
  }

  boolean hasProposed() {
    return latestProposal != null;
  }

  boolean hasFinished() {
    return committedProposal != null && committedProposal.finished();
  }

  /** Returns true if the attempt has nothing to commit. */
  boolean isUpToDate() {
    WorkerTable.Worker root = context.workers.getWorker(getRootAddress());
    return hasFinished()
        || (root != null
            && root.reports.stream()
                .anyMatch(
                    report ->
                        report.upToDate()
                            && report.jobId().equals(record.getRegionId())
                            && report.attempt() == record.deployment().attempt()));
  }

  SharedSources.Copy describeCopy() {
    return new SharedSources.Copy(record.deployment().job().region(), committedProposal);
  }

  /** Returns the checkpoint at which the attempt has halted for the pending request, or null. */
  CommitProposal.@Nullable Aligned findAligned() {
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
  void handleProposal(CommitProposal proposal, CommitProgress progress, Runnable listener) {
    if (proposal.checkpointId() <= proposedCheckpointId) {
      answerProposal(proposal, listener);
      return;
    }
    latestProposal = proposal;
    if (group.findAwaitedRegion() != null) {
      return; // The root repeats the proposal.
    }
    verifier.verifyProposal(
        getCommittedId(),
        proposal,
        () -> {
          if (group.findAwaitedRegion() != null) {
            return; // That region is returning to the cut.
          }
          commitProposal(proposal, progress, listener);
          CommitProposal latest = requireNonNull(latestProposal);
          if (latest.checkpointId() > proposedCheckpointId) {
            handleProposal(latest, progress, listener);
          }
        });
  }

  private void commitProposal(CommitProposal proposal, CommitProgress progress, Runnable listener) {
    proposedCheckpointId = Math.max(proposedCheckpointId, proposal.checkpointId());
    context.continueAfter(
        context
            .services
            .log()
            .appendEntry(new LogEntry.Commit(record.getRegionId(), proposal.checkpointId())),
        _ -> {
          progress.recordCommit(context.workers.getMillis());
          context.reported.handleCommit(record.deployment(), getCommittedId());
          answerProposal(proposal, listener);
        });
  }

  /** Sends a directive if another region's commit has changed it. */
  void refreshDirective() {
    if (!sentDirectives.equals(group.createDirectives(record.deployment().job().region()))) {
      sendDirective();
    }
  }

  void sendDirective() {
    if (record.state() == RegionRecord.State.RUNNING) {
      sentDirectives = group.createDirectives(record.deployment().job().region());
      context.sendMessage(
          getRootAddress(),
          new ControlMessage.Directive(
                  record.getRegionId(),
                  record.deployment().attempt(),
                  Math.min(getCommittedId(), halts.getMaxNotifiedCheckpointId()),
                  halts.getRequestId(record.version()),
                  halts.requiresHalt(),
                  sentDirectives)
              .encodeMessage());
    }
  }

  private void answerProposal(CommitProposal proposal, Runnable listener) {
    if (requireNonNull(group.findRegion(record.getRegionId())).getRecord().version()
        > record.version()) {
      return; // The log has confirmed the entry after the attempt's end.
    }
    if (getCommittedId() == proposal.checkpointId()) {
      committedProposal = proposal;
    }
    sendDirective();
    listener.run();
  }

  private NodeAddress getRootAddress() {
    return record.deployment().placement().workers().getFirst();
  }

  private long getCommittedId() {
    return requireNonNull(context.services.state().getRegion(record.getRegionId()))
        .committedCheckpointId();
  }
}
