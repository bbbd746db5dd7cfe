package io.weir.coordinator.commit;

import static java.util.Objects.requireNonNull;

import io.weir.api.store.ObjectContent;
import io.weir.api.transport.CheckpointLog;
import io.weir.coordinator.period.LeadershipPeriod;
import io.weir.coordinator.state.JobStore;
import io.weir.coordinator.state.LogReadPermit;
import io.weir.coordinator.state.LogTail;
import io.weir.protocol.job.CheckpointLogs;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobError;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.LogBinding;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SecretMask;
import io.weir.protocol.job.StoreLayout;
import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The leader's use of an attempt's checkpoint log. It copies a checkpoint to the store before a
 * transition or a pin, so all other code reads only the store.
 */
public final class LogRecovery {

  private static final Logger LOGGER = LoggerFactory.getLogger(LogRecovery.class);

  private interface LogAction<T> {
    T applyTo(CheckpointLog log) throws IOException;
  }

  private interface LogReader {
    Map<String, byte[]> readObjects(CheckpointLog log, LogReadPermit permit) throws IOException;
  }

  private final LeadershipPeriod period;
  private final JobStore store;

  private final Deployment deployment;

  /** Has the settings that are tried if those of {@code deployment} fail. */
  private final @Nullable JobSpec updatedSpec;

  public LogRecovery(LeadershipPeriod period, JobStore store, Deployment deployment) {
    this(period, store, deployment, null);
  }

  private LogRecovery(
      LeadershipPeriod period,
      JobStore store,
      Deployment deployment,
      @Nullable JobSpec updatedSpec) {
    this.period = period;
    this.store = store;
    this.deployment = deployment;
    this.updatedSpec = updatedSpec;
  }

  /**
   * Returns a recovery that also tries the parameters of {@code update}, since the attempt's own
   * password or address may be obsolete. A binding names the log's id, so no other log can take its
   * place.
   */
  public LogRecovery withSettingsOf(@Nullable JobSpec update) {
    JobSpec own = deployment.job();
    if (update == null || !CheckpointLogs.isSelected(own)) {
      return this;
    }
    var parameters = new TreeMap<>(update.parameters());
    parameters.put(
        RuntimeParameters.CHECKPOINT_LOG,
        requireNonNull(own.parameters().get(RuntimeParameters.CHECKPOINT_LOG)));
    return parameters.equals(own.parameters())
        ? this
        : new LogRecovery(period, store, deployment, own.withParameters(parameters));
  }

  /**
   * Like {@link JobStore#findBase}, including the log.
   *
   * @param committedId the last commit in the replicated log
   * @param minSkippedId the first checkpoint that is skipped if the store lacks one of its objects
   */
  public CompletableFuture<Optional<Deployment.Base>> findBase(
      long committedId, long minSkippedId, long maxCheckpointId, IntConsumer attemptListener) {
    return storeObjects((log, permit) -> readComplete(log, permit, minSkippedId, maxCheckpointId))
        .thenCompose(
            _ ->
                period.callStore(
                    () ->
                        Optional.ofNullable(
                            store.findBase(
                                deployment, committedId, maxCheckpointId, attemptListener))));
  }

  /** Fails if {@link #findBase} needs a log that is unreachable or lost. */
  CompletableFuture<?> checkLog() {
    return period.callStore(
        () ->
            applyAction(
                log -> {
                  LogTail.checkLog(store.getObjectStore(), log, deployment);
                  return true;
                }));
  }

  /** Completes once the store has the durable {@code checkpoint}. */
  CompletableFuture<?> storeCheckpoint(Deployment.Base checkpoint) {
    return CheckpointLogs.isUsed(deployment)
        ? storeObjects(
            (log, permit) ->
                LogTail.readCheckpoint(store.getObjectStore(), log, deployment, checkpoint, permit))
        : CompletableFuture.completedFuture(null);
  }

  /**
   * Returns the id of the log that this replica reaches, or {@link LogBinding#NO_LOG}. Its read
   * also loads the classes that a recovery needs.
   */
  CompletableFuture<String> fetchLogId() {
    return tryAction(
            "read",
            log -> {
              CheckpointLog.Range range =
                  log.fetchRange().orElseThrow(() -> new IOException(log + " does not exist"));
              long lastOffset = Math.max(range.startOffset(), range.endOffset() - 1);
              log.readObjects(
                  new CheckpointLog.Range(range.logId(), lastOffset, range.endOffset()),
                  (_, _) -> {});
              return range.logId();
            })
        .thenApply(logId -> logId.orElse(LogBinding.NO_LOG));
  }

  public void deleteLog() {
    if (CheckpointLogs.isSelected(deployment.job())) {
      var _ =
          tryAction(
              "delete",
              log -> {
                log.deleteLog();
                return true;
              });
    }
  }

  static boolean isLoss(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    return cause instanceof LogTail.LostException
        || cause instanceof JobStore.MissingCheckpointException;
  }

  /** Returns the repairs with which the region can continue from an earlier checkpoint. */
  List<Repair> listSinkResets() {
    return deployment.plan().vertices().stream()
        .filter(vertex -> vertex.kind() == JobPlan.VertexKind.SINK)
        .map(vertex -> new Repair(0, Repair.Action.RESET_SINK, vertex.id(), null, null, null))
        .toList();
  }

  JobError describeFailure(Throwable failure) {
    Throwable cause = unwrapFailure(failure);
    String jobId = deployment.job().getSubmissionId();
    String message =
        switch (cause) {
          case LogTail.LostException _ ->
              "the checkpoint log is lost: "
                  + cause.getMessage()
                  + ". Restore it"
                  + describeReset(deployment.job().name());
          // A backup can revive an earlier job of the same name.
          case JobStore.MissingCheckpointException missing ->
              cause.getMessage()
                  + ", as after the restore of a backup or a write to a copy of the store. "
                  + (missing.hasPlan
                      ? "Add the later objects under jobs/"
                      : "The job's record is outdated too, so stop all nodes and restore the whole later store")
                  + (missing.hasEarlierState
                      ? describeReset(jobId)
                      : ", or run `weir job cancel %s --allow-dropped-output`. Then submit its savepoint with --reset-sink for each sink, or repair the job that it replaced if `weir job list` shows that"
                          .formatted(jobId));
          default ->
              CheckpointLogs.isUsed(deployment)
                  ? "cannot copy the tail of the checkpoint log to the store: " + cause.getMessage()
                  : "cannot list the checkpoints in the store: " + cause;
        };
    return new JobError(maskSecrets(message), "", "", "", isLoss(failure));
  }

  /** Names no repair, for an attempt whose workers still have its state. */
  String describeCause(Throwable failure) {
    return maskSecrets(String.valueOf(unwrapFailure(failure).getMessage()));
  }

  private String describeReset(String nameOrId) {
    return listSinkResets().stream()
        .findFirst()
        .map(
            reset ->
                (", or run `%s`, which continues from the store's last checkpoint and repeats the later"
                        + " output of all sinks of region %s")
                    .formatted(reset.formatCommand(nameOrId), deployment.job().region().name()))
        .orElse("");
  }

  private Map<String, byte[]> readComplete(
      CheckpointLog log, LogReadPermit permit, long minSkippedId, long maxId) throws IOException {
    for (long lastId = maxId; ; ) {
      Map<String, byte[]> objects =
          LogTail.readNewest(store.getObjectStore(), log, deployment, lastId, permit);
      try {
        store.checkReferences(deployment, objects);
        return objects;
      } catch (JobStore.MissingCheckpointException missing) {
        long newestId = StoreLayout.parseCheckpointId(Collections.max(objects.keySet()));
        if (newestId < minSkippedId) {
          throw missing;
        }
        lastId = newestId - 1;
      }
    }
  }

  private CompletableFuture<?> storeObjects(LogReader reader) {
    LogReadPermit permit = store.createLogReadPermit();
    return period
        .callStore(() -> applyAction(log -> reader.readObjects(log, permit)))
        .thenCompose(
            objects ->
                CompletableFuture.allOf(
                    objects.entrySet().stream()
                        .map(object -> putObject(object.getKey(), object.getValue()))
                        .toArray(CompletableFuture<?>[]::new)))
        .whenComplete((_, _) -> permit.releasePermit());
  }

  /** If both settings fail, it reports a loss in preference to an error, which allows a repair. */
  private <T> T applyAction(LogAction<T> action) throws IOException {
    try {
      return applyAction(action, deployment.job());
    } catch (IOException | RuntimeException ownFailure) {
      if (updatedSpec == null) {
        throw ownFailure;
      }
      try {
        return applyAction(action, updatedSpec);
      } catch (IOException | RuntimeException updatedFailure) {
        if (isLoss(ownFailure)) {
          throw ownFailure;
        }
        if (updatedFailure instanceof LogTail.LostException) {
          throw new LogTail.LostException(
              "%s under the settings of the last update, and the job's own fail with: %s"
                  .formatted(updatedFailure.getMessage(), ownFailure.getMessage()));
        }
        throw updatedFailure;
      }
    }
  }

  private <T> T applyAction(LogAction<T> action, JobSpec spec) throws IOException {
    try (CheckpointLog log = store.openLog(spec)) {
      return action.applyTo(log);
    }
  }

  private CompletableFuture<?> putObject(String name, byte[] content) {
    return period.runInStore(
        () -> store.getObjectStore().putObject(name, ObjectContent.wrapBytes(content)));
  }

  /** Only logs a failure, after which the result is empty. */
  private <T> CompletableFuture<Optional<T>> tryAction(String verb, LogAction<T> action) {
    return period.callStore(
        () -> {
          try {
            return Optional.of(applyAction(action));
          } catch (IOException | RuntimeException exception) {
            LOGGER.warn(
                "cannot {} the checkpoint log of job={}: {}",
                verb,
                deployment.job().id(),
                maskSecrets(exception.toString()));
            return Optional.empty();
          }
        });
  }

  private String maskSecrets(String text) {
    String masked = new SecretMask(deployment.job().parameters()).maskText(text);
    return updatedSpec == null ? masked : new SecretMask(updatedSpec.parameters()).maskText(masked);
  }

  private static Throwable unwrapFailure(Throwable failure) {
    return failure instanceof CompletionException && failure.getCause() != null
        ? failure.getCause()
        : failure;
  }
}
