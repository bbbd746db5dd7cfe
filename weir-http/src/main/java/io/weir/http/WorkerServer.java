package io.weir.http;

import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.net.HttpURLConnection.HTTP_UNAVAILABLE;

import com.sun.net.httpserver.HttpExchange;
import io.weir.network.ClusterSecret;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Map;
import java.util.Optional;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** A worker's HTTP server, for the probes of its supervisor and the metrics of its JVM. */
public final class WorkerServer implements AutoCloseable {
  private final ClusterSecret secret;
  private final Supplier<Optional<String>> unreadyCause;
  private final HttpService service = new HttpService(this::routeRequest);

  /** {@code unreadyCause} returns why the worker is not ready, or empty. */
  public WorkerServer(ClusterSecret secret, Supplier<Optional<String>> unreadyCause) {
    this.secret = secret;
    this.unreadyCause = unreadyCause;
  }

  /** Serves HTTPS if there is a {@code tlsContext}, and returns the bound port. */
  public int startServer(InetSocketAddress address, @Nullable SSLContext tlsContext)
      throws IOException {
    return service.startServer(address, tlsContext);
  }

  @Override
  public void close() {
    service.close();
  }

  private Response routeRequest(HttpExchange exchange) throws IOException {
    String path = exchange.getRequestURI().getRawPath();
    return switch (path) {
      case "/health" -> Response.createJson(Map.of("status", "ok"));
      case "/ready" -> {
        Optional<String> cause = unreadyCause.get();
        yield cause.isPresent()
            ? Response.createError(HTTP_UNAVAILABLE, cause.get())
            : Response.createJson(Map.of("status", "ok"));
      }
      case "/metrics" -> {
        ApiServer.checkCredentials(exchange, secret);
        var metrics = new PrometheusMetrics();
        metrics.addProcess();
        yield metrics.createResponse();
      }
      default -> throw new HttpException(HTTP_NOT_FOUND, "a worker has no endpoint " + path);
    };
  }
}
