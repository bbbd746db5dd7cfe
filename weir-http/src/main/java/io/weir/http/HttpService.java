package io.weir.http;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_INTERNAL_ERROR;

import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.weir.coordinator.state.RefusalException;
import java.io.IOException;
import java.net.BindException;
import java.net.InetSocketAddress;
import java.util.Objects;
import java.util.concurrent.Executors;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's HTTP listener. It sets the common headers, and turns exceptions into responses. */
final class HttpService implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(HttpService.class);

  /** Answers one request. */
  interface Router {
    Response routeRequest(HttpExchange exchange) throws IOException;
  }

  private final Router router;
  private @Nullable HttpServer server;

  HttpService(Router router) {
    this.router = router;
    System.setProperty("sun.net.httpserver.nodelay", "true");
    System.setProperty("sun.net.httpserver.maxReqTime", "120");
  }

  /** Serves HTTPS if there is a {@code tlsContext}, and returns the bound port. */
  int startServer(InetSocketAddress address, @Nullable SSLContext tlsContext) throws IOException {
    try {
      if (tlsContext == null) {
        server = HttpServer.create(address, 0);
      } else {
        HttpsServer secureServer = HttpsServer.create(address, 0);
        secureServer.setHttpsConfigurator(new HttpsConfigurator(tlsContext));
        server = secureServer;
      }
    } catch (BindException exception) {
      throw new IOException(
          "cannot serve HTTP on %s:%d: %s"
              .formatted(address.getHostString(), address.getPort(), exception.getMessage()),
          exception);
    }
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/", this::handleExchange);
    server.start();
    return server.getAddress().getPort();
  }

  @Override
  public void close() {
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
      return router.routeRequest(exchange);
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
}
