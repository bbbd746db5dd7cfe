package io.weir.examples.scoring;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** A scoring service on loopback. It answers after 50 ms, and refuses negative watts. */
public final class MockService implements AutoCloseable {
  private final HttpServer server;

  public MockService(int port) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), 1024);
    server.setExecutor(Executors.newVirtualThreadPerTaskExecutor());
    server.createContext("/score", MockService::answerRequest);
    server.start();
  }

  /** Takes the port. */
  public static void main(String[] arguments) throws IOException {
    var _ = new MockService(Integer.parseInt(arguments[0]));
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private static void answerRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      long watts = Long.parseLong(exchange.getRequestURI().getQuery().replace("watts=", ""));
      LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(50));
      byte[] body = Long.toString(watts % 101).getBytes(UTF_8);
      exchange.sendResponseHeaders(watts < 0 ? 422 : 200, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
