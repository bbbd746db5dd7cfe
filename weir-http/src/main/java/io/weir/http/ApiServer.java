package io.weir.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_ENTITY_TOO_LARGE;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAUTHORIZED;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsExchange;
import com.sun.net.httpserver.HttpsServer;
import io.weir.api.store.ObjectStore;
import io.weir.coordinator.state.RefusalException;
import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A coordinator's HTTP server: authentication, size limits, and forwarding from a follower to the
 * leader.
 */
public final class ApiServer implements AutoCloseable {
  /** The purpose of the cluster secret's proof that serves as bearer token. */
  public static final String TOKEN_PURPOSE = "http";

  public static final int MAX_JAR_BYTES = 128 * 1024 * 1024;
  static final int MAX_REQUEST_BYTES = 1024 * 1024;

  /** Marks a request that a follower must refuse instead of forwarding it. */
  static final String LEADER_ONLY_HEADER = "Weir-Leader-Only";

  private static final Logger LOGGER = LoggerFactory.getLogger(ApiServer.class);
  private static final String BEARER_PREFIX = "Bearer ";

  private final ClusterControl control;
  private final ClusterSecret secret;
  private final ApiClient peers;
  private final ApiRoutes routes;
  private final PauseDetector pauses;
  private @Nullable HttpServer server;
  private final ScheduledExecutorService sampler =
      Executors.newScheduledThreadPool(2, Thread.ofVirtual().factory());

  /** {@code peers} addresses all coordinators, which may include this one. */
  public ApiServer(
      ClusterControl control, ObjectStore store, ClusterSecret secret, ApiClient peers) {
    this(control, store, secret, peers, System::nanoTime);
  }

  ApiServer(
      ClusterControl control,
      ObjectStore store,
      ClusterSecret secret,
      ApiClient peers,
      LongSupplier nanoClock) {
    this.control = control;
    this.secret = secret;
    this.peers = peers;
    routes = new ApiRoutes(control, store);
    pauses = new PauseDetector(nanoClock);
    var _ =
        sampler.scheduleWithFixedDelay(
            pauses::sampleClock, 0, PauseDetector.SAMPLE_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "120");
  }

  /** Serves HTTPS if there is a {@code tlsContext}, and returns the bound port. */
  public int startServer(InetSocketAddress address, @Nullable SSLContext tlsContext)
      throws IOException {
    if (tlsContext == null) {
      server = HttpServer.create(address, 0);
    } else {
      HttpsServer secureServer = HttpsServer.create(address, 0);
      secureServer.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
      server = secureServer;
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::handleExchange);
    server.start();
    var _ = sampler.scheduleWithFixedDelay(routes::sampleJobs, 1, 1, TimeUnit.SECONDS);
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
    sampler.shutdownNow();
    if (server != null) {
      server.stop(0);
    }
  }

  private void handleExchange(HttpExchange exchange) throws IOException {
    try (exchange) {
      Response response = createResponse(exchange);
      Headers headers = exchange.getResponseHeaders();
      headers.set("Content-Type", response.contentType);
      headers.set("Cache-Control", "no-store");
      headers.set("X-Content-Type-Options", "nosniff");
      headers.set(
          "Content-Security-Policy",
          "default-src 'self'; form-action 'none'; frame-ancestors 'none'");
      if (exchange.getRequestMethod().equals("HEAD")) {
        exchange.sendResponseHeaders(response.status, -1);
      } else {
        exchange.sendResponseHeaders(response.status, response.body.length);
        exchange.getResponseBody().write(response.body);
        // Closing first drains the request, and a refusal must not wait for that.
        exchange.getResponseBody().flush();
      }
    }
  }

  private Response createResponse(HttpExchange exchange) throws IOException {
    try {
      return routeRequest(exchange);
    } catch (HttpException exception) {
      return Response.createError(exception.status, String.valueOf(exception.getMessage()));
    } catch (RefusalException exception) {
      return Response.createError(HTTP_BAD_REQUEST, String.valueOf(exception.getMessage()));
    } catch (IOException | RuntimeException exception) {
      LOGGER.warn("request path={} failed", exchange.getRequestURI().getRawPath(), exception);
      return Response.createError(
          HTTP_INTERNAL_ERROR,
          Objects.requireNonNullElseGet(exception.getMessage(), exception::toString));
    }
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
      if (!leader && peers.findLeaderUrl().isEmpty()) {
        throw HttpException.createNoLeader();
      }
      return Response.createJson(Map.of("leader", leader));
    }
    Optional<Response> resource = UiResources.findResource(path);
    if (resource.isPresent()) {
      return resource.get();
    }
    checkCredentials(exchange);
    String method = exchange.getRequestMethod();
    if (!List.of("GET", "POST").contains(method)) {
      throw new HttpException(HTTP_NOT_FOUND, "there is no endpoint with method=" + method);
    }
    byte[] body =
        method.equals("POST")
            ? readBody(exchange, path.equals("/api/jars") ? MAX_JAR_BYTES : MAX_REQUEST_BYTES)
            : null;
    if (!path.startsWith("/api/") || control.isLeader()) {
      return routes.handleRequest(method, path, body == null ? new byte[0] : body);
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

  private void checkCredentials(HttpExchange exchange) {
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    if (authorization == null
        || !authorization.regionMatches(true, 0, BEARER_PREFIX, 0, BEARER_PREFIX.length())
        || !secret.verifyProof(
            TOKEN_PURPOSE, authorization.substring(BEARER_PREFIX.length()).strip())) {
      exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
      throw new HttpException(HTTP_UNAUTHORIZED, "the request lacks this cluster's bearer token");
    }
  }

  /**
   * A declared length is refused without reading; the JDK server has already checked that it is a
   * number.
   */
  private static byte[] readBody(HttpExchange exchange, int maxBytes) throws IOException {
    String declaredLength = exchange.getRequestHeaders().getFirst("Content-Length");
    if (declaredLength == null || Long.parseLong(declaredLength) <= maxBytes) {
      byte[] body = exchange.getRequestBody().readNBytes(maxBytes + 1);
      if (body.length <= maxBytes) {
        return body;
      }
    }
    throw new HttpException(
        HTTP_ENTITY_TOO_LARGE, "the request body exceeds the limit of " + maxBytes + " bytes");
  }
}
