package io.weir.http;

import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_FORBIDDEN;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import io.weir.api.store.ObjectStore;
import io.weir.http.status.ClusterMonitor;
import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * A coordinator's HTTP server: authentication, size limits, and forwarding from a follower to the
 * leader.
 */
public final class ApiServer implements AutoCloseable {
  /** The purpose of the cluster secret's proof that serves as bearer token. */
  public static final String TOKEN_PURPOSE = "http";

  /** That of the token which allows only GET requests. */
  public static final String READ_TOKEN_PURPOSE = "http-read";

  public static final int MAX_JAR_BYTES = 128 * 1024 * 1024;
  static final int MAX_REQUEST_BYTES = 1024 * 1024;

  /** Marks a request that a follower must refuse instead of forwarding it. */
  static final String LEADER_ONLY_HEADER = "Weir-Leader-Only";

  private static final String BEARER_PREFIX = "Bearer ";

  private final ClusterControl control;
  private final ClusterSecret secret;
  private final ApiClient peers;
  private final SavepointScheduler savepoints;
  private final ApiRoutes routes;
  private final PauseDetector pauses;
  private final UploadBudget uploads = new UploadBudget(Runtime.getRuntime().maxMemory());
  private final HttpService service = new HttpService(this::routeRequest);
  private final ScheduledExecutorService sampler =
      Executors.newScheduledThreadPool(3, Thread.ofVirtual().factory());

  /**
   * Runs what may use a file system. A virtual thread keeps its carrier during such a call, so a
   * hung mount would otherwise stop all requests, and the liveness probe with them.
   */
  private final ExecutorService fileSystemThreads =
      Executors.newCachedThreadPool(Thread.ofPlatform().daemon().name("api-", 0).factory());

  /** {@code peers} addresses all coordinators, which may include this one. */
  public ApiServer(
      ClusterControl control, ObjectStore store, ClusterSecret secret, ApiClient peers) {
    this(
        control,
        store,
        secret,
        peers,
        System::nanoTime,
        new ClusterMonitor(System::currentTimeMillis));
  }

  ApiServer(
      ClusterControl control,
      ObjectStore store,
      ClusterSecret secret,
      ApiClient peers,
      LongSupplier nanoClock,
      ClusterMonitor monitor) {
    this.control = control;
    this.secret = secret;
    this.peers = peers;
    savepoints = new SavepointScheduler(control, System::currentTimeMillis, fileSystemThreads);
    routes = new ApiRoutes(control, store, savepoints, monitor);
    pauses = new PauseDetector(nanoClock);
    var _ =
        sampler.scheduleWithFixedDelay(
            pauses::sampleClock, 0, PauseDetector.SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Serves HTTPS if there is a {@code tlsContext}, and returns the bound port. */
  public int startServer(InetSocketAddress address, @Nullable SSLContext tlsContext)
      throws IOException {
    int port = service.startServer(address, tlsContext);
    var _ = sampler.scheduleWithFixedDelay(routes::sampleJobs, 1, 1, TimeUnit.SECONDS);
    var _ = sampler.scheduleWithFixedDelay(savepoints::advanceJobs, 1, 1, TimeUnit.SECONDS);
    return port;
  }

  @Override
  public void close() {
    sampler.shutdownNow();
    service.close();
    fileSystemThreads.shutdown();
  }

  private Response routeRequest(HttpExchange exchange) throws IOException {
    long receivedNanos = pauses.sampleClock();
    String path = exchange.getRequestURI().getRawPath();
    if (path.equals("/health")) {
      String challenge = exchange.getRequestHeaders().getFirst(PlaintextProof.CHALLENGE_HEADER);
      if (challenge != null && !(exchange instanceof HttpsExchange)) {
        exchange
            .getResponseHeaders()
            .set(PlaintextProof.PROOF_HEADER, PlaintextProof.createProof(secret, challenge));
      }
      return Response.createJson(Map.of("status", "ok"));
    }
    if (path.equals("/ready")) {
      boolean leader = control.isLeader();
      if (!leader) {
        checkCaughtUp();
      }
      return Response.createJson(Map.of("leader", leader));
    }
    Optional<Response> resource = UiResources.findResource(path);
    if (resource.isPresent()) {
      return resource.get();
    }
    checkCredentials(exchange, secret);
    String method = exchange.getRequestMethod();
    if (!List.of("GET", "POST").contains(method)) {
      throw new HttpException(HTTP_NOT_FOUND, "there is no endpoint with method=" + method);
    }
    if (!path.equals("/api/jars") || !method.equals("POST")) {
      return dispatchRequest(exchange, exchange.getRequestBody(), MAX_REQUEST_BYTES, receivedNanos);
    }
    return uploads.runUpload(
        exchange.getRequestBody(),
        input -> dispatchRequest(exchange, input, MAX_JAR_BYTES, receivedNanos));
  }

  /** Reads the body of an authenticated request, and handles or forwards the request. */
  private Response dispatchRequest(
      HttpExchange exchange, InputStream input, int maxBodyBytes, long receivedNanos)
      throws IOException {
    String method = exchange.getRequestMethod();
    String path = exchange.getRequestURI().getRawPath();
    byte[] body = method.equals("POST") ? readBody(exchange, input, maxBodyBytes) : null;
    if (!path.startsWith("/api/") || control.isLeader()) {
      return callRoute(method, path, body == null ? new byte[0] : body);
    }
    if (exchange.getRequestHeaders().containsKey(LEADER_ONLY_HEADER)) {
      throw new HttpException(
          HTTP_UNAVAILABLE,
          "this coordinator does not lead, and header="
              + LEADER_ONLY_HEADER
              + " disables forwarding");
    }
    String leaderUrl = peers.findLeaderUrl().orElseThrow(HttpException::createNoLeader);
    if (body != null && pauses.mayHaveWaited(receivedNanos)) {
      throw new HttpException(
          HTTP_UNAVAILABLE,
          "this coordinator was paused and does not forward a request that may be outdated: repeat it in a few seconds");
    }
    return peers.forwardRequest(leaderUrl, path, body);
  }

  private Response callRoute(String method, String path, byte[] body) throws IOException {
    try {
      return fileSystemThreads.submit(() -> routes.handleRequest(method, path, body)).get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException();
    } catch (ExecutionException exception) {
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case Error cause -> throw cause;
        case null, default -> throw new IllegalStateException(exception);
      }
    }
  }

  /** A rolling restart may stop the next replica only once this one counts for the majority. */
  private void checkCaughtUp() {
    String replicaId = control.getReplicaId();
    if (peers.findReplicas().orElseThrow(HttpException::createNoLeader).stream()
        .noneMatch(replica -> replica.id().equals(replicaId) && replica.caughtUp())) {
      throw new HttpException(
          HTTP_UNAVAILABLE, "coordinator id=" + replicaId + " has not caught up with the leader");
    }
  }

  static void checkCredentials(HttpExchange exchange, ClusterSecret secret) {
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    String token =
        authorization != null
                && authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
            ? authorization.substring(BEARER_PREFIX.length()).strip()
            : "";
    if (secret.verifyProof(READ_TOKEN_PURPOSE, token)) {
      if (!exchange.getRequestMethod().equals("GET")) {
        throw new HttpException(
            HTTP_FORBIDDEN,
            "a read-only token does not allow method=" + exchange.getRequestMethod());
      }
    } else if (!secret.verifyProof(TOKEN_PURPOSE, token)) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      throw new HttpException(HTTP_UNAUTHORIZED, "the request lacks this cluster's bearer token");
    }
  }

  /**
   * A declared length is refused without reading; the JDK server has already checked that it is a
   * number.
   */
  private static byte[] readBody(HttpExchange exchange, InputStream input, int maxBytes)
      throws IOException {
    String declaredLength = exchange.getRequestHeaders().getFirst("Content-Length");
    if (declaredLength == null || Long.parseLong(declaredLength) <= maxBytes) {
      byte[] body = input.readNBytes(maxBytes + 1);
      if (body.length <= maxBytes) {
        return body;
      }
    }
    throw new HttpException(
        HTTP_ENTITY_TOO_LARGE, "the request body exceeds the limit of " + maxBytes + " bytes");
  }
}
