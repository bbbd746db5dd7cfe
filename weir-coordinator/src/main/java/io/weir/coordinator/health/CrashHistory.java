package io.weir.coordinator.health;

import io.weir.protocol.control.ControlMessage;
import io.weir.protocol.job.AttemptId;
import io.weir.protocol.job.JobError;
import io.weir.protocol.net.NodeAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The crashes that workers have reported to this replica. A killed process reports none. */
public final class CrashHistory {
  private static final long RECENT_MILLIS = TimeUnit.MINUTES.toMillis(10);
  private static final int MAX_CRASH_COUNT = 1024;
  private static final String END_PREFIX = "the process of ";

  /**
   * One crash.
   *
   * @param address null if this replica has received no heartbeat of the worker
   * @param attempts those that the worker ran, that of the failed thread first
   */
  public record Crash(
      ControlMessage.CrashReport report,
      @Nullable NodeAddress address,
      long millis,
      List<AttemptId> attempts) {
    public String describeCrash() {
      return report.workerId() + " ended with " + report.cause();
    }
  }

  private final WorkerTable workers;
  private final Deque<Crash> crashes = new ArrayDeque<>();

  CrashHistory(WorkerTable workers) {
    this.workers = workers;
  }

  /** Also marks the worker as ended, since its process waits for the report's delivery. */
  public Crash addCrash(NodeAddress sender, ControlMessage.CrashReport report) {
    WorkerTable.Worker worker =
        sender.id().equals(report.workerId())
            ? workers.getWorker(sender)
            : workers.findLatest(report.workerId());
    Stream<AttemptId> reported =
        Stream.ofNullable(worker)
            .flatMap(known -> known.heartbeat.attempts().stream())
            .map(status -> new AttemptId(status.jobId(), status.attempt()));
    var crash =
        new Crash(
            report,
            worker == null ? null : worker.address,
            workers.getMillis(),
            Stream.concat(Stream.ofNullable(report.threadAttempt()), reported).distinct().toList());
    crashes.add(crash);
    if (crashes.size() > MAX_CRASH_COUNT) {
      crashes.removeFirst();
    }
    if (worker != null) {
      var _ = workers.markEnded(worker.address);
    }
    return crash;
  }

  /** Returns the recent crashes and those whose workers are still down, newest last. */
  public List<Crash> listCrashes() {
    Set<String> responsiveIds =
        workers.listResponsive().stream()
            .map(worker -> worker.address.id())
            .collect(Collectors.toSet());
    crashes.removeIf(
        crash ->
            workers.getMillis() - crash.millis() > RECENT_MILLIS
                && responsiveIds.contains(crash.report().workerId()));
    return List.copyOf(crashes);
  }

  public boolean hasCrashed(NodeAddress address) {
    return crashes.stream().anyMatch(crash -> address.equals(crash.address()));
  }

  /** Returns true if the message of {@code error} is from {@link #describeEnd}. */
  public static boolean describesEnd(JobError error) {
    return error.message().startsWith(END_PREFIX);
  }

  /** Describes the end of a process, with its cause if that is known. */
  public String describeEnd(NodeAddress address) {
    return END_PREFIX
        + "%s has ended%s"
            .formatted(
                address.id(),
                crashes.stream()
                    .filter(crash -> address.equals(crash.address()))
                    .map(crash -> " with " + crash.report().cause())
                    .findFirst()
                    .orElse(""));
  }
}
