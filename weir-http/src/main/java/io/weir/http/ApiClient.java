package io.weir.http;

import com.fasterxml.jackson.databind.JsonNode;
import io.weir.coordinator.raft.ReplicaStatus;
import io.weir.http.status.WorkerStatus;
import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.net.ConnectException;
import java.net.HttpURLConnection;
import java.net.NoRouteToHostException;
import java.net.Proxy;
import java.net.SocketException;
import java.net.URI;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/**
 * Calls the HTTP API of whichever coordinator leads. A refusal is an {@link
 * IllegalArgumentException}. Thread-safe.
 */
public final class ApiClient {
  private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(15);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMinutes(5);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int PROBE_TIMEOUT_MILLIS = 1000;
  private static final int QUERY_TIMEOUT_MILLIS = 5000;

  /** A savepoint request lasts until all state is copied. */
  private static final int CHANGE_TIMEOUT_MILLIS = 6 * 3_600_000;

  /** The leader's URL and its answer to {@code /api/workers}. */
  public record LeaderStatus(String url, List<WorkerStatus> workers) {}

  private final List<String> urls;
  private final ClusterSecret secret;
  private final String token;
  private final @Nullable SSLSocketFactory socketFactory;

  /** The URLs that get no token until they have given a {@link PlaintextProof}. */
  private final Set<String> unverifiedUrls = ConcurrentHashMap.newKeySet();

  /** Probed first. */
  private volatile int lastLeaderIndex;

  /** The last failure of a probe that suggests different TLS settings on the two sides. */
  private volatile @Nullable String connectionFailure;

  public ApiClient(List<String> urls, ClusterSecret secret) {
    this(urls, secret, null);
  }

  private ApiClient(List<String> urls, ClusterSecret secret, @Nullable SSLContext tlsContext) {
    this.urls = urls;
    this.secret = secret;
    this.socketFactory = tlsContext == null ? null : tlsContext.getSocketFactory();
    this.token = secret.createProof(ApiServer.TOKEN_PURPOSE);
    if (tlsContext == null) {
      unverifiedUrls.addAll(urls);
    }
  }

  /**
   * Returns a client of the coordinators with these {@code HOST:PORT} addresses. Each serves HTTP
   * on the next port, or HTTPS if the cluster has a {@code tlsContext}.
   */
  public static ApiClient forAddresses(
      Collection<String> addresses, ClusterSecret secret, @Nullable SSLContext tlsContext) {
    List<String> urls = getHttpUrls(addresses);
    if (tlsContext != null) {
      return new ApiClient(
          urls.stream().map(url -> url.replaceFirst("^http", "https")).toList(),
          secret,
          tlsContext);
    }
    return new ApiClient(urls, secret);
  }

  /** Returns the plaintext URLs of the coordinators with these {@code HOST:PORT} addresses. */
  public static List<String> getHttpUrls(Collection<String> addresses) {
    return addresses.stream()
        .map(
            address -> {
              if (!address.matches(".+:[0-9]{1,5}")) {
                throw new IllegalArgumentException(
                    "coordinator address=" + address + " is not HOST:PORT");
              }
              int portIndex = address.lastIndexOf(':') + 1;
              return "http://"
                  + address.substring(0, portIndex)
                  + (Integer.parseInt(address.substring(portIndex)) + 1);
            })
        .toList();
  }

  public String getToken() {
    return token;
  }

  public String getReadOnlyToken() {
    return secret.createProof(ApiServer.READ_TOKEN_PURPOSE);
  }

  /** Asks each coordinator at most once. */
  public Optional<String> findLeaderUrl() {
    int firstIndex = lastLeaderIndex;
    for (int step = 0; step < urls.size(); step++) {
      int index = (firstIndex + step) % urls.size();
      if (probePath(urls.get(index), "/api/leader")) {
        lastLeaderIndex = index;
        return Optional.of(urls.get(index));
      }
    }
    return Optional.empty();
  }

  /** Asks each coordinator at most once. */
  public Optional<LeaderStatus> findLeader() {
    return findLeaderUrl()
        .flatMap(
            url ->
                findDocument(url, "/api/workers", WorkerStatus[].class)
                    .map(workers -> new LeaderStatus(url, List.of(workers))));
  }

  /** Returns the leader's list of the replicas. Asks each coordinator at most once. */
  Optional<List<ReplicaStatus>> findReplicas() {
    return findLeaderUrl()
        .flatMap(url -> findDocument(url, "/api/coordinators", ReplicaStatus[].class))
        .map(List::of);
  }

  private <T> Optional<T> findDocument(String url, String path, Class<T> type) {
    try {
      return Optional.of(
          JsonFormat.MAPPER.treeToValue(
              parseResponse(sendRequest(url, path, null, QUERY_TIMEOUT_MILLIS)), type));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  public String waitForLeaderUrl() throws IOException {
    try {
      return Polling.waitUntilPresent(
          ELECTION_TIMEOUT, HttpException.NO_LEADER_MESSAGE, this::findLeaderUrl);
    } catch (IOException exception) {
      if (connectionFailure == null) {
        throw exception;
      }
      throw new IOException(
          exception.getMessage()
              + ". A coordinator ended the connection ("
              + connectionFailure
              + "): check --tls-key-store",
          exception);
    }
  }

  /** Returns true if the coordinator at {@code url} answers. */
  public boolean isHealthy(String url) {
    return probePath(url, "/health");
  }

  /** Returns true if some coordinator answers. */
  public boolean isAnyHealthy() {
    return urls.stream().anyMatch(this::isHealthy);
  }

  /** Sends a GET, and repeats it across a change of leader. */
  public JsonNode getJson(String path) throws IOException {
    return callLeader(path, null, true);
  }

  /**
   * Sends a POST. Unless it is {@code idempotent}, it is repeated only if it cannot have taken
   * effect.
   */
  public JsonNode postBody(String path, byte[] body, boolean idempotent) throws IOException {
    return callLeader(path, body, idempotent);
  }

  /** Returns once the workers have no tasks, or can take tasks again. */
  public void setDrained(Collection<String> workerIds, boolean drained) throws IOException {
    byte[] body = JsonFormat.MAPPER.writeValueAsBytes(Map.of("ids", workerIds));
    Polling.waitUntil(
        DRAIN_TIMEOUT,
        "the request for " + String.join(", ", workerIds) + " has not taken effect",
        () ->
            postBody(drained ? "/api/workers/drain" : "/api/workers/undrain", body, true)
                .path("done")
                .asBoolean());
  }

  public List<ReplicaStatus> listReplicas() throws IOException {
    return List.of(
        JsonFormat.MAPPER.treeToValue(getJson("/api/coordinators"), ReplicaStatus[].class));
  }

  public List<WorkerStatus> listWorkers() throws IOException {
    return List.of(JsonFormat.MAPPER.treeToValue(getJson("/api/workers"), WorkerStatus[].class));
  }

  /** Returns the leader's response as it is, without waiting for an election. */
  Response forwardRequest(String url, String path, byte @Nullable [] body) throws IOException {
    if (body != null) {
      return sendChange(url, path, body);
    }
    try {
      return sendRequest(url, path, null, QUERY_TIMEOUT_MILLIS);
    } catch (IOException _) {
      // The leader has ended or fallen silent since its probe.
      throw HttpException.createNoLeader();
    }
  }

  private JsonNode callLeader(String path, byte @Nullable [] body, boolean idempotent)
      throws IOException {
    boolean query = body == null || (idempotent && body.length == 0);
    boolean outcomeUnknown = false;
    try {
      for (long startNanos = System.nanoTime(); ; LockSupport.parkNanos(RETRY_DELAY_NANOS)) {
        String url = waitForLeaderUrl();
        try {
          return parseResponse(
              query
                  ? sendRequest(url, path, body, QUERY_TIMEOUT_MILLIS)
                  : sendChange(url, path, body));
        } catch (IOException exception) {
          outcomeUnknown |= body != null && !(exception instanceof ConnectException);
          if ((outcomeUnknown && !idempotent)
              || System.nanoTime() - startNanos > ELECTION_TIMEOUT.toNanos()) {
            throw exception;
          }
        }
      }
    } catch (IOException exception) {
      throw outcomeUnknown
          ? new IOException(
              exception.getMessage() + ": the request may or may not have taken effect", exception)
          : exception;
    }
  }

  /**
   * Waits until another coordinator leads, or this one has been silent for the election timeout.
   */
  private Response sendChange(String url, String path, byte @Nullable [] body) throws IOException {
    var response = new FutureTask<>(() -> sendRequest(url, path, body, CHANGE_TIMEOUT_MILLIS));
    // An interrupt closes the socket of a virtual thread.
    Thread.startVirtualThread(response);
    try {
      for (long answerNanos = System.nanoTime(); ; ) {
        try {
          return response.get(PROBE_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
        } catch (TimeoutException _) {
          String leaderUrl = findLeaderUrl().orElse(null);
          if (url.equals(leaderUrl) || (leaderUrl == null && isHealthy(url))) {
            answerNanos = System.nanoTime();
          } else if (!response.isDone()
              && (leaderUrl != null
                  || System.nanoTime() - answerNanos > ELECTION_TIMEOUT.toNanos())) {
            throw new IOException(
                "the coordinator at " + url + " has not answered, and no longer leads");
          }
        }
      }
    } catch (ExecutionException exception) {
      switch (exception.getCause()) {
        case IOException cause -> throw cause;
        case RuntimeException cause -> throw cause;
        case null, default -> throw new IllegalStateException(exception);
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while waiting for " + url);
    } finally {
      response.cancel(true);
    }
  }

  private boolean probePath(String url, String path) {
    try {
      return sendRequest(url, path, null, PROBE_TIMEOUT_MILLIS).status == HttpURLConnection.HTTP_OK;
    } catch (ConnectException | NoRouteToHostException _) {
      return false;
    } catch (SSLException | SocketException exception) {
      connectionFailure = exception.getMessage();
      return false;
    } catch (IOException _) {
      return false;
    }
  }

  private Response sendRequest(String url, String path, byte @Nullable [] body, int timeoutMillis)
      throws IOException {
    if (unverifiedUrls.contains(url)) {
      verifyServer(url);
    }
    HttpURLConnection connection = openConnection(url, path, timeoutMillis);
    connection.setRequestProperty("Authorization", "Bearer " + token);
    connection.setRequestProperty(ApiServer.LEADER_ONLY_HEADER, "true");
    if (body != null) {
      connection.setDoOutput(true);
      // In streaming mode, the JDK does not silently repeat a POST.
      connection.setFixedLengthStreamingMode(body.length);
      connection.getOutputStream().write(body);
    }
    int status = connection.getResponseCode();
    if (status == HttpURLConnection.HTTP_UNAUTHORIZED) {
      throw createSecretMismatch(url);
    }
    try (InputStream input =
        status == HttpURLConnection.HTTP_OK
            ? connection.getInputStream()
            : connection.getErrorStream()) {
      return new Response(
          status, Response.JSON_TYPE, input == null ? new byte[0] : input.readAllBytes());
    }
  }

  private void verifyServer(String url) throws IOException {
    String challenge = ClusterSecret.generateText();
    HttpURLConnection connection = openConnection(url, "/health", PROBE_TIMEOUT_MILLIS);
    connection.setRequestProperty(PlaintextProof.CHALLENGE_HEADER, challenge);
    connection.getInputStream().close();
    String proof = connection.getHeaderField(PlaintextProof.PROOF_HEADER);
    if (proof == null) {
      throw new IllegalStateException(
          "the server at " + url + " is not a coordinator of this release, and gets no token");
    }
    if (!PlaintextProof.verifyProof(secret, challenge, proof)) {
      throw createSecretMismatch(url);
    }
    unverifiedUrls.remove(url);
  }

  private HttpURLConnection openConnection(String url, String path, int timeoutMillis)
      throws IOException {
    var connection =
        (HttpURLConnection) URI.create(url + path).toURL().openConnection(Proxy.NO_PROXY);
    if (connection instanceof HttpsURLConnection secure && socketFactory != null) {
      secure.setSSLSocketFactory(socketFactory);
      // As between nodes, the identity is the cluster's certificate, the only trusted one.
      secure.setHostnameVerifier((_, _) -> true);
    }
    connection.setConnectTimeout(PROBE_TIMEOUT_MILLIS);
    connection.setReadTimeout(timeoutMillis);
    connection.setInstanceFollowRedirects(false);
    return connection;
  }

  private static IllegalStateException createSecretMismatch(String url) {
    return new IllegalStateException("the coordinator at " + url + " has another cluster secret");
  }

  private static JsonNode parseResponse(Response response) throws IOException {
    JsonNode document = JsonFormat.MAPPER.readTree(response.body);
    String error = document.path("error").asText();
    return switch (response.status) {
      case HttpURLConnection.HTTP_OK -> document;
      case HttpURLConnection.HTTP_UNAVAILABLE -> throw new ConnectException(error);
      case HttpURLConnection.HTTP_INTERNAL_ERROR -> throw new IOException(error);
      default -> throw new IllegalArgumentException(error);
    };
  }
}
