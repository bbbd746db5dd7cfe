package io.weir.runtime.session;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.Deployment;
import io.weir.protocol.job.JobHost;
import io.weir.protocol.job.JobPlan;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.SecretMask;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Answers the leader's requests that run a job's code outside an attempt. */
record PlanResponder(JobHost jobHost, Consumer<ControlMessage.PlanResponse> replySender) {
  void answerRequest(ControlMessage message) {
    switch (message) {
      case ControlMessage.PlanRequest request ->
          sendPlan(
              request.requestId(),
              jobHost.planJob(request.job(), request.threadCount(), request.previousPlan()));
      case ControlMessage.DescribeRequest(long requestId, JobSpec job, JobPlan plan) ->
          sendPlan(
              requestId,
              jobHost
                  .describePlan(job, plan)
                  .thenApply(described -> new PlannedJob(job.id(), described, List.of())));
      case ControlMessage.RefusalRequest(long requestId, JobSpec job, JobPlan plan) ->
          sendRefusal(requestId, job, plan, jobHost.findRefusal(job, plan));
      case ControlMessage.KeyComparisonRequest request ->
          sendRefusal(
              request.requestId(),
              request.job(),
              request.plan(),
              jobHost.compareKeys(
                  request.job(), request.plan(), request.previousJob(), request.previousPlan()));
      case ControlMessage.WarmUpRequest(long requestId, Deployment deployment) ->
          sendPlan(
              requestId,
              jobHost
                  .warmUpJob(deployment)
                  .thenApply(
                      _ -> new PlannedJob(deployment.job().id(), deployment.plan(), List.of())));
      case ControlMessage.RestoreCheckRequest(long requestId, Deployment deployment) ->
          sendPlan(
              requestId,
              jobHost
                  .checkRestore(deployment)
                  .thenApply(plan -> new PlannedJob(deployment.job().id(), plan, List.of())));
      case ControlMessage.ConnectionCheckRequest(long requestId, JobSpec job) ->
          sendPlan(
              requestId,
              jobHost
                  .checkConnections(job)
                  .thenApply(
                      _ ->
                          new PlannedJob(
                              job.id(), new JobPlan(List.of(), List.of(), 0), List.of())));
      default -> throw new IllegalArgumentException(message + " is no planning request");
    }
  }

  private void sendRefusal(
      long requestId, JobSpec job, JobPlan plan, CompletableFuture<String> result) {
    var planned = new PlannedJob(job.id(), plan, List.of());
    sendResponse(
        requestId,
        result.thenApply(
            refusal -> new ControlMessage.PlanResponse(requestId, planned, "", refusal)));
  }

  private void sendPlan(long requestId, CompletableFuture<PlannedJob> result) {
    sendResponse(
        requestId,
        result.thenApply(plan -> new ControlMessage.PlanResponse(requestId, plan, "", "")));
  }

  private void sendResponse(long requestId, CompletableFuture<ControlMessage.PlanResponse> result) {
    var _ =
        result
            .exceptionally(
                failure ->
                    new ControlMessage.PlanResponse(
                        requestId,
                        null,
                        SecretMask.maskResolved(
                            describeFailure(
                                failure instanceof CompletionException
                                    ? failure.getCause()
                                    : failure)),
                        ""))
            .thenAccept(replySender);
  }

  private static String describeFailure(@Nullable Throwable failure) {
    if (failure == null) {
      return "";
    }
    boolean expected =
        (failure instanceof IllegalArgumentException || failure instanceof IOException)
            && failure.getMessage() != null;
    return expected
        ? requireNonNull(failure.getMessage())
        : failure
            + (failure.getCause() == null ? "" : ": " + failure.getCause())
            + Arrays.stream(failure.getStackTrace())
                .limit(5)
                .map(frame -> "\n\tat " + frame)
                .collect(Collectors.joining());
  }
}
