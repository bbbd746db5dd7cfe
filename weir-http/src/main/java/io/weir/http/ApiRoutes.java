package io.weir.http;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;

import com.fasterxml.jackson.core.JacksonException;
import io.weir.api.connector.StartPosition;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.job.JobView;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.coordinator.update.RewindResult;
import io.weir.http.status.ClusterMonitor;
import io.weir.http.status.JobSnapshot;
import io.weir.http.status.JobStatus;
import io.weir.http.status.TaskStatus;
import io.weir.http.status.WorkerStatus;
import io.weir.http.status.ZoneStatus;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.job.JarObjects;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.PlannedJob;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SecretMask;
import io.weir.protocol.update.PreviousCode;
import java.io.ByteArrayInputStream;
import java.io.CharConversionException;
import java.io.IOException;
import java.net.URI;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.ZipInputStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The authenticated endpoints. */
final class ApiRoutes {
  private static final Logger LOGGER = LoggerFactory.getLogger(ApiRoutes.class);
  private static final Pattern JOB_PATH =
      Pattern.compile("/api/jobs/([^/]+)(/[a-z]+)?(?:/([0-9]{1,9}))?");

  /** The body of a savepoint request. */
  record SavepointRequest(@Nullable String location, @Nullable Boolean pin) {}

  /** The body of a stop, which is refused unless a savepoint can be written to the location. */
  record StopRequest(@Nullable String checkedLocation) {}

  /** The body of a cancellation. */
  record CancelRequest(@Nullable Boolean allowDroppedOutput) {}

  /** The body of a drain or undrain request. */
  record WorkerSelection(@Nullable Set<String> ids) {}

  private final ClusterControl control;
  private final ObjectStore store;
  private final SavepointScheduler savepoints;
  private final ClusterMonitor monitor;

  ApiRoutes(
      ClusterControl control,
      ObjectStore store,
      SavepointScheduler savepoints,
      ClusterMonitor monitor) {
    this.savepoints = savepoints;
    this.monitor = monitor;
    this.control = control;
    this.store = store;
  }

  /** Keeps rates and checkpoint histories current while no client polls. */
  void sampleJobs() {
    try {
      monitor.addViews(control.listJobs());
    } catch (HttpException _) {
      // This replica does not lead. It keeps its totals, which must not fall if it leads again.
      monitor.markInterruption();
    } catch (RuntimeException exception) {
      // The executor would not repeat a call that throws.
      LOGGER.warn("cannot sample the jobs", exception);
    }
  }

  Response handleRequest(String method, String path, byte[] body) throws IOException {
    Matcher matcher = JOB_PATH.matcher(path);
    if (matcher.matches()) {
      return Response.createJson(handleJobRequest(method, matcher, body));
    }
    return switch (method + " " + path) {
      case "GET /metrics" -> createMetrics();
      case "GET /api/leader" -> Response.createJson(Map.of("leader", true));
      case "GET /api/workers" -> Response.createJson(listWorkers(control.listJobs()));
      case "POST /api/workers/drain" -> setDrained(body, true);
      case "POST /api/workers/undrain" -> setDrained(body, false);
      case "GET /api/coordinators" -> Response.createJson(control.listReplicas());
      case "GET /api/cluster" ->
          Response.createJson(Map.of("format_version", FormatVersion.getActive()));
      case "POST /api/cluster/finalize" -> Response.createJson(control.finalizeUpgrade());
      case "GET /api/savepoint-schedules" -> Response.createJson(savepoints.listStatuses());
      case "GET /api/zones" ->
          Response.createJson(
              ZoneStatus.listZones(control.listReplicas(), listWorkers(control.listJobs())));
      case "GET /api/jobs" ->
          Response.createJson(
              control.listJobs().stream()
                  .map(view -> monitor.createSnapshot(view).status().omitDetails())
                  .toList());
      case "POST /api/jars" -> Response.createJson(Map.of("jar", storeJar(body)));
      case "POST /api/jobs" -> Response.createJson(submitJob(parseRequest(body, JobRequest.class)));
      default -> throw createNotFound(method, path);
    };
  }

  private Object handleJobRequest(String method, Matcher path, byte[] body) throws IOException {
    JobView view = findJob(path.group(1));
    String jobId = view.record().getRegionId();
    return switch (method
        + Objects.toString(path.group(2), "")
        + (path.group(3) == null ? "" : "/INDEX")) {
      case "GET" -> monitor.createSnapshot(view).status();
      case "GET/checkpoints" -> monitor.createSnapshot(view).checkpoints();
      case "GET/staleness" -> monitor.listStaleness(view);
      case "GET/tasks/INDEX" -> listTasks(view, Integer.parseInt(path.group(3)));
      case "POST/update" -> {
        JobRequest request = parseRequest(body, JobRequest.class);
        if (request.savepoint() != null) {
          throw new RefusalException("only a submission takes a savepoint");
        }
        checkScheduleLocation(request);
        PreviousCode previousCode = request.parsePreviousCode();
        PlannedJob planned =
            callMasked(
                request.applyTo(view.record().deployment().job()),
                previousCode,
                () -> control.updateJob(jobId, request::applyTo, previousCode));
        yield Map.of(
            "done", true, "warnings", request.listWarnings(planned), "notices", planned.notices());
      }
      case "POST/rewind" -> rewindJob(view, parseRequest(body, RewindRequest.class));
      case "POST/stop" -> {
        String location =
            body.length == 0 ? null : parseRequest(body, StopRequest.class).checkedLocation();
        if (location != null) {
          control.checkSavepointLocation(location);
        }
        var _ = control.stopJob(jobId);
        yield Map.of(
            "done",
            true,
            "warnings",
            SavepointStatus.listWarnings(
                control.getJob(jobId).listRegions().stream()
                    .map(region -> region.record().deployment().base())
                    .filter(Objects::nonNull)
                    .toList()));
      }
      case "POST/repairs" ->
          JobStatus.Repair.describeEntry(
              control.repairJob(jobId, parseRequest(body, RepairRequest.class).parseRepair()),
              view.record().deployment().job().name());
      case "POST/savepoints" -> {
        SavepointRequest request =
            body.length == 0
                ? new SavepointRequest(null, null)
                : parseRequest(body, SavepointRequest.class);
        yield control.createSavepoint(
            jobId, request.location(), Objects.requireNonNullElse(request.pin(), false));
      }
      case "POST/cancel" -> {
        boolean allowDroppedOutput =
            body.length > 0
                && Objects.requireNonNullElse(
                    parseRequest(body, CancelRequest.class).allowDroppedOutput(), false);
        yield Map.of("done", control.cancelJob(jobId, allowDroppedOutput));
      }
      default -> throw createNotFound(method, path.group());
    };
  }

  /** The result is empty unless the job should be running. */
  private List<TaskStatus> listTasks(JobView view, int vertexIndex) {
    JobSnapshot snapshot = monitor.createSnapshot(view);
    int vertexCount =
        view.listRegions().stream()
            .mapToInt(region -> region.record().deployment().plan().vertices().size())
            .sum();
    if (vertexIndex >= vertexCount) {
      throw new HttpException(
          HTTP_NOT_FOUND,
          "there is no vertex with index=" + vertexIndex + ", since vertexCount=" + vertexCount);
    }
    return snapshot.tasks().stream().skip(vertexIndex).findFirst().orElse(List.of());
  }

  private JobView findJob(String encodedName) {
    try {
      return control.getJob(URI.create("/" + encodedName).getPath().substring(1));
    } catch (RefusalException exception) {
      throw new HttpException(HTTP_NOT_FOUND, String.valueOf(exception.getMessage()));
    }
  }

  /** A mistyped location would otherwise show only when a savepoint is needed. */
  private void checkScheduleLocation(JobRequest request) throws IOException {
    Map<String, String> parameters = Objects.requireNonNullElse(request.parameters(), Map.of());
    if (parameters.get(RuntimeParameters.SAVEPOINT_LOCATION) instanceof String location
        && !location.isEmpty()) {
      List<String> jobIds =
          control.listJobs().stream()
              .map(JobView::record)
              .filter(
                  record ->
                      record.getTargetState() == RegionRecord.State.RUNNING
                          || record.getTargetState() == RegionRecord.State.STOPPED)
              .map(record -> record.deployment().job())
              .filter(
                  job ->
                      job.parameters().get(RuntimeParameters.SAVEPOINT_LOCATION)
                              instanceof String other
                          && !other.isEmpty()
                          && SavepointLocations.isSameLocation(location, other))
              .map(JobSpec::id)
              .toList();
      ScheduleLocation.prepareLocation(
          location,
          jobIds,
          () ->
              control.checkSavepointLocation(
                  SavepointLocations.appendPath(location, "write-check")));
    }
  }

  private Map<String, ?> submitJob(JobRequest request) throws IOException {
    checkScheduleLocation(request);
    JobSpec spec =
        request.applyTo(
            new JobSpec(
                "", 0, Objects.requireNonNullElse(request.name(), ""), "", Map.of(), List.of(), 0));
    String savepoint = request.savepoint();
    PreviousCode previousCode = request.parsePreviousCode();
    if (savepoint == null && previousCode != null) {
      throw new RefusalException("previous_jar (--previous-jar) needs a savepoint");
    }
    PlannedJob planned =
        callMasked(
            spec,
            previousCode,
            () ->
                savepoint == null
                    ? control.submitJob(spec)
                    : control.restoreJob(spec, savepoint, previousCode));
    return Map.of(
        "id",
        planned.jobId(),
        "warnings",
        request.listWarnings(planned),
        "notices",
        planned.notices());
  }

  private Map<String, ?> rewindJob(JobView view, RewindRequest request) throws IOException {
    JobRequest update = request.toUpdate();
    StartPosition position = request.parsePosition();
    boolean dryRun = Objects.requireNonNullElse(request.dryRun(), false);
    if (!dryRun) {
      checkScheduleLocation(update);
    }
    RewindResult result =
        callMasked(
            update.applyTo(view.record().deployment().job()),
            null,
            () ->
                control.rewindJob(view.record().getRegionId(), update::applyTo, position, dryRun));
    return Map.of(
        "done",
        !dryRun,
        "warnings",
        update.listWarnings(result.planned()),
        "notices",
        result.planned().notices(),
        "refusals",
        Stream.ofNullable(result.refusal()).toList());
  }

  private Response setDrained(byte[] body, boolean drained) throws IOException {
    Set<String> ids = parseRequest(body, WorkerSelection.class).ids();
    if (ids == null || ids.isEmpty() || ids.stream().anyMatch(Objects::isNull)) {
      throw new RefusalException("ids must list at least one worker id");
    }
    return Response.createJson(Map.of("done", control.setDrained(ids, drained)));
  }

  /** A refusal may quote an exception of the job, which may quote a parameter. */
  private static <T> T callMasked(
      JobSpec spec, @Nullable PreviousCode previousCode, Supplier<T> operation) {
    try {
      return operation.get();
    } catch (RefusalException exception) {
      String message =
          new SecretMask(spec.parameters()).maskText(String.valueOf(exception.getMessage()));
      throw new RefusalException(
          previousCode == null
              ? message
              : new SecretMask(previousCode.parameters()).maskText(message));
    }
  }

  private List<WorkerStatus> listWorkers(List<JobView> views) {
    return monitor.listWorkers(
        control.listKnownWorkers(), control.countThreads(), control.listExclusions(), views);
  }

  private Response createMetrics() throws IOException {
    var metrics = new PrometheusMetrics();
    Optional<List<JobView>> views = listJobsIfLeader();
    metrics.addProcess();
    metrics.addCoordinator(views.isPresent());
    if (views.isPresent()) {
      List<WorkerStatus> workers = listWorkers(views.get());
      metrics.addWorkers(workers);
      savepoints.listStatuses().forEach(metrics::addSavepointSchedule);
      metrics.addZones(ZoneStatus.listZones(control.listReplicas(), workers));
      List<JobSnapshot> jobs =
          views.get().stream()
              .filter(view -> view.record().isActive())
              .map(monitor::createSnapshot)
              .toList();
      metrics.addJobs(jobs);
      metrics.addWorkerDemand(workers, jobs);
    }
    return metrics.createResponse();
  }

  private Optional<List<JobView>> listJobsIfLeader() {
    try {
      return Optional.of(control.listJobs());
    } catch (HttpException _) {
      return Optional.empty();
    }
  }

  private String storeJar(byte[] jar) throws IOException {
    checkZipFormat(jar);
    String name = JarObjects.formatName(JarObjects.createDigest().digest(jar));
    store.putObject(name, ObjectContent.wrapBytes(jar));
    return name;
  }

  /** The worker that plans the job checks the manifest and the job class. */
  private static void checkZipFormat(byte[] jar) {
    try (var input = new ZipInputStream(new ByteArrayInputStream(jar))) {
      if (input.getNextEntry() == null) {
        throw new RefusalException("the uploaded file is not a JAR");
      }
    } catch (IOException | IllegalArgumentException exception) {
      throw new RefusalException("the uploaded file is not a JAR: " + exception.getMessage());
    }
  }

  private static <T> T parseRequest(byte[] body, Class<T> type) throws IOException {
    try {
      T request = JsonFormat.REQUEST_MAPPER.readValue(body, type);
      if (request == null) {
        throw new RefusalException("malformed request: the body is null, not an object");
      }
      return request;
    } catch (JacksonException | CharConversionException exception) {
      throw new RefusalException(
          "malformed request: "
              + (exception instanceof JacksonException json
                  ? json.getOriginalMessage()
                  : exception.getMessage()));
    }
  }

  private static HttpException createNotFound(String method, String path) {
    return new HttpException(HTTP_NOT_FOUND, "there is no endpoint " + method + " " + path);
  }
}
