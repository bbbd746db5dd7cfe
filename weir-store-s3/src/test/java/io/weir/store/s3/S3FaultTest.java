package io.weir.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpMethod;
import software.amazon.awssdk.http.SdkHttpRequest;

/** Runs the store against scripted responses. */
class S3FaultTest {
  private static final String UPLOAD_START =
      "<InitiateMultipartUploadResult><UploadId>u1</UploadId></InitiateMultipartUploadResult>";

  private final Queue<HttpHandler> responses = new ConcurrentLinkedQueue<>();
  private final ExecutorService executor = Executors.newCachedThreadPool();
  private HttpServer server;
  private ObjectStore store;

  @BeforeEach
  void startServer() throws IOException {
    server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            exchange -> {
              try (exchange) {
                exchange.getRequestBody().readAllBytes();
                responses.remove().handle(exchange);
              }
            });
    server.setExecutor(executor);
    server.start();
    store =
        new S3StoreProvider()
            .openStore(
                URI.create(
                    "s3://bucket?endpoint=http://127.0.0.1:" + server.getAddress().getPort()));
  }

  @AfterEach
  void stopServer() throws IOException {
    store.close();
    server.stop(0);
    executor.shutdownNow();
  }

  @Test
  void retriesThrottlingServerErrorsAndConflicts() throws IOException {
    addError(503, "SlowDown");
    addError(500, "InternalError");
    addError(409, "ConditionalRequestConflict");
    addError(412, "PreconditionFailed");
    assertThat(store.putIfAbsent("a", new byte[10])).isFalse();
    assertThat(responses).isEmpty();
  }

  /** The SDK's quota would end after 100 retries. */
  @Test
  void keepsRetryingUnderSustainedThrottling() {
    HttpHandler throttleThreeAttempts =
        exchange -> {
          if (exchange.getRequestHeaders().getFirst("amz-sdk-request").startsWith("attempt=4")) {
            exchange.sendResponseHeaders(200, -1);
          } else {
            createError(503, "SlowDown").handle(exchange);
          }
        };
    responses.addAll(Collections.nCopies(4 * 60, throttleThreeAttempts));

    List<Future<Boolean>> results =
        IntStream.range(0, 60)
            .mapToObj(index -> executor.submit(() -> store.putIfAbsent("a" + index, new byte[1])))
            .toList();

    assertThat(results).allSatisfy(result -> assertThat(result.get()).isTrue());
  }

  /** A failed read ends its attempt, and the next attempt's restore would be throttled again. */
  @Test
  void repeatsARangeReadWhoseAttemptsAreAllThrottled() throws IOException {
    responses.addAll(
        Collections.nCopies(S3Location.MAX_ATTEMPT_COUNT, createError(503, "SlowDown")));
    addResponse(206, "abcd", 4);
    var target = ByteBuffer.allocate(4);

    store.readRange("a", 5, target);

    assertThat(target.array()).asString(StandardCharsets.UTF_8).isEqualTo("abcd");
  }

  /** Without latency samples, a request is hedged after 1 s. The first one loads the classes. */
  @Test
  void sendsNoHedgeForARequestThatWasThrottled() throws IOException {
    HttpHandler success = exchange -> exchange.sendResponseHeaders(200, -1);
    responses.add(success);
    store.putIfAbsent("a", new byte[1]);
    addError(503, "SlowDown");
    responses.add(
        exchange -> {
          new CompletableFuture<Boolean>().completeOnTimeout(true, 2, TimeUnit.SECONDS).join();
          success.handle(exchange);
        });
    responses.add(success);

    store.putObject("b", ObjectContent.wrapBytes(new byte[1]));

    assertThat(responses).hasSize(1);
  }

  @Test
  void acceptsAnUploadWhoseCompletionLostItsResponse() throws IOException {
    addRepeatedCompletion(UnaryOperator.identity());
    store.putObject("a", ObjectContent.wrapBytes(new byte[9 << 20]));
    assertThat(responses).isEmpty();
  }

  @Test
  void reportsAnAbortedUploadWhoseKeyHasAnotherObject() {
    addRepeatedCompletion(token -> "not-" + token);
    responses.add(exchange -> exchange.sendResponseHeaders(204, -1));
    assertThatThrownBy(() -> store.putObject("a", ObjectContent.wrapBytes(new byte[9 << 20])))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("404");
  }

  /** {@code storedToken} maps the token of an upload of two parts to that of the stored object. */
  private void addRepeatedCompletion(UnaryOperator<String> storedToken) {
    String header = "x-amz-meta-weir-upload";
    var token = new AtomicReference<String>();
    responses.add(
        exchange -> {
          token.set(exchange.getRequestHeaders().getFirst(header));
          createResponse(200, UPLOAD_START, 0).handle(exchange);
        });
    responses.addAll(Collections.nCopies(2, exchange -> exchange.sendResponseHeaders(200, -1)));
    addResponse(200, "<CompleteMultipartUploadResult>", 100);
    addError(404, "NoSuchUpload");
    responses.add(
        exchange -> {
          exchange.getResponseHeaders().add(header, storedToken.apply(token.get()));
          exchange.sendResponseHeaders(200, -1);
        });
  }

  /** The unread responses hold all connections. */
  @Test
  void reportsARequestThatIsAbortedWithoutAConnectionAsAnIoError() throws IOException {
    var request =
        HttpExecuteRequest.builder()
            .request(
                SdkHttpRequest.builder()
                    .method(SdkHttpMethod.GET)
                    .uri(URI.create("http://127.0.0.1:" + server.getAddress().getPort()))
                    .build())
            .build();
    try (SdkHttpClient client = S3Location.createHttpClient(Duration.ofSeconds(10)).build()) {
      for (int index = 0; index < S3Location.MAX_CONNECTION_COUNT; index++) {
        addResponse(200, "a", 0);
        client.prepareRequest(request).call();
      }
      ExecutableHttpRequest waiting = client.prepareRequest(request);
      waiting.abort();

      assertThatThrownBy(waiting::call)
          .isInstanceOf(IOException.class)
          .hasCauseInstanceOf(CancellationException.class);
    }
  }

  @Test
  void reportsDeniedAccessWithoutRetrying() {
    addError(403, "AccessDenied");
    addResponse(200, "", 0);
    assertThatThrownBy(() -> store.readObject("a"))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("403");
    assertThat(responses).hasSize(1);
  }

  @Test
  void reportsAPutThatFailsEveryAttempt() {
    IntStream.range(0, 12).forEach(_ -> addError(500, "InternalError"));
    assertThatThrownBy(() -> store.putObject("a", ObjectContent.wrapBytes(new byte[1])))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("500");
  }

  /** Each upload outlasts the fixed timeout of 10 s. */
  @Test
  @Timeout(300)
  @Tag("process")
  void storesASmallObjectThroughASlowLink() throws IOException {
    HttpHandler slowResponse =
        exchange -> {
          if (exchange.getRequestMethod().equals("PUT")) {
            new CompletableFuture<Boolean>().completeOnTimeout(true, 14, TimeUnit.SECONDS).join();
          }
          exchange.sendResponseHeaders(200, -1);
        };
    responses.addAll(Collections.nCopies(100, slowResponse));

    store.putObject("a", ObjectContent.wrapBytes(new byte[200_000]));
  }

  /** Each copy and each completion of an upload outlasts the socket timeout of 10 s. */
  @ParameterizedTest
  @ValueSource(strings = {"CopyObjectResult", "CompleteMultipartUploadResult"})
  @Timeout(300)
  @Tag("process")
  void waitsWhileTheServerWritesALargeObject(String resultTag) throws IOException {
    assertSlowWriteSucceeds(resultTag, 17 << 20);
  }

  @Test
  @Timeout(300)
  @Tag("process")
  void waitsWhileTheServerCopiesASmallObject() throws IOException {
    assertSlowWriteSucceeds("CopyObjectResult", 100);
  }

  private void assertSlowWriteSucceeds(String resultTag, int sizeBytes) throws IOException {
    boolean isCopy = resultTag.equals("CopyObjectResult");
    byte[] body =
        "<%1$s><ETag>e</ETag></%1$s>".formatted(resultTag).getBytes(StandardCharsets.UTF_8);
    HttpHandler slowResponse =
        exchange -> {
          if (exchange.getRequestMethod().equals(isCopy ? "PUT" : "POST")) {
            new CompletableFuture<Boolean>().completeOnTimeout(true, 14, TimeUnit.SECONDS).join();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          } else {
            exchange.sendResponseHeaders(200, -1);
          }
        };
    if (!isCopy) {
      addResponse(200, UPLOAD_START, 0);
    }
    responses.addAll(Collections.nCopies(100, slowResponse));

    assertThatNoException()
        .isThrownBy(
            isCopy
                ? () -> store.copyObject(store, new ObjectInfo("a", sizeBytes), "b")
                : () -> store.putObject("a", ObjectContent.wrapBytes(new byte[sizeBytes])));
  }

  /** No part is answered before all four have arrived. */
  @Test
  void sendsPartsConcurrentlyAndAbortsAfterARefusal() {
    addResponse(200, UPLOAD_START, 0);
    var arrivals = new Phaser(4);
    for (int part = 0; part < 4; part++) {
      responses.add(
          exchange -> {
            arrivals.arriveAndAwaitAdvance();
            exchange.sendResponseHeaders(403, -1);
          });
    }
    var lastRequest = new AtomicReference<String>();
    responses.add(
        exchange -> {
          lastRequest.set(exchange.getRequestMethod() + " " + exchange.getRequestURI());
          exchange.sendResponseHeaders(204, -1);
        });

    assertThatThrownBy(() -> store.putObject("a", ObjectContent.wrapBytes(new byte[17 << 20])))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("403");
    assertThat(lastRequest).hasValue("DELETE /bucket/a?uploadId=u1");
  }

  @Test
  void repeatsATruncatedDownload() throws IOException {
    addResponse(206, "xx", 4);
    addResponse(206, "abcd", 4);
    var target = ByteBuffer.allocate(4);
    store.readRange("a", 5, target);
    assertThat(target.array()).asString(StandardCharsets.UTF_8).isEqualTo("abcd");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "<CopyObjectResult><ETag>"})
  void repeatsACopyAndAListingWhoseResponsesAreTruncated(String start) throws IOException {
    addResponse(200, start, 100);
    addResponse(200, "<CopyObjectResult><ETag>e</ETag></CopyObjectResult>", 0);
    store.copyObject(store, new ObjectInfo("a", 1), "b");
    assertThat(responses).isEmpty();

    addResponse(200, start, 100);
    addResponse(
        200,
        "<ListBucketResult><Contents><Key>b</Key><Size>1</Size></Contents></ListBucketResult>",
        0);
    assertThat(store.listObjects("", "")).containsExactly(new ObjectInfo("b", 1));
  }

  /** S3 takes at most 5 GB in one upload or copy request. */
  @Test
  void writesAndCopiesAVeryLargeObjectInParts() {
    var requests = new ConcurrentLinkedQueue<String>();
    responses.add(
        exchange -> {
          requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI());
          exchange.sendResponseHeaders(403, -1);
        });

    assertThatThrownBy(() -> store.copyObject(store, new ObjectInfo("a", 6_000_000_000L), "b"))
        .hasMessageContaining("403");
    assertThat(requests).containsExactly("POST /bucket/b?uploads");
  }

  @Test
  void reportsKeysThatADeletionSkipped() {
    addResponse(
        200,
        "<DeleteResult><Error><Key>a</Key><Code>AccessDenied</Code></Error></DeleteResult>",
        0);
    assertThatThrownBy(() -> store.deleteObjects(List.of("a")))
        .isInstanceOf(IOException.class)
        .hasMessageContaining("AccessDenied");
  }

  /** No request is answered before all four have arrived. */
  @Test
  void deletesManyObjectsInSmallConcurrentRequests() throws IOException {
    var arrivals = new Phaser(4);
    byte[] body = "<DeleteResult/>".getBytes(StandardCharsets.UTF_8);
    for (int count = 0; count < 4; count++) {
      responses.add(
          exchange -> {
            arrivals.arriveAndAwaitAdvance();
            exchange.sendResponseHeaders(200, body.length);
            exchange.getResponseBody().write(body);
          });
    }
    store.deleteObjects(IntStream.range(0, 256).mapToObj(Integer::toString).toList());
    assertThat(responses).isEmpty();
  }

  @Test
  void sendsContentMd5WithADeletion() throws IOException {
    var header = new AtomicReference<String>();
    responses.add(
        exchange -> {
          header.set(exchange.getRequestHeaders().getFirst("Content-MD5"));
          responses.remove().handle(exchange);
        });
    addResponse(200, "<DeleteResult/>", 0);
    store.deleteObjects(List.of("a"));
    assertThat(header.get()).asBase64Decoded().hasSize(16);
  }

  @Test
  void hedgesAStalledRequest() throws IOException {
    var requestCount = new AtomicInteger();
    var stall = new CompletableFuture<Integer>();
    try (var hedger = new Hedger(1, new ThrottlingMonitor())) {
      assertThat(
              hedger.sendRequest(1, () -> requestCount.incrementAndGet() == 1 ? stall.join() : 2))
          .isEqualTo(2);
    } finally {
      stall.complete(1);
    }
  }

  @Test
  void returnsTheFirstOfSeveralCopies() throws IOException {
    var requestCount = new AtomicInteger();
    var stall = new CompletableFuture<Integer>();
    try (var hedger = new Hedger(3, new ThrottlingMonitor())) {
      assertThat(hedger.sendRequest(1, () -> requestCount.incrementAndGet() < 3 ? stall.join() : 3))
          .isEqualTo(3);
    } finally {
      stall.complete(1);
    }
  }

  @Test
  void rejectsBadUrisWithoutQuotingSecrets() {
    for (String uri :
        List.of(
            "s3://key:hunter2@bucket",
            "s3://bucket?secret=hunter2",
            "s3://bucket?endpoint=http://key:hunter2@127.0.0.1",
            "s3://bucket?credentials=hunter2",
            "s3:///hunter2")) {
      assertThatThrownBy(() -> S3Location.parseUri(URI.create(uri)))
          .isInstanceOf(IllegalArgumentException.class)
          .hasMessageNotContaining("hunter2");
    }
  }

  private void addError(int status, String code) {
    responses.add(createError(status, code));
  }

  private void addResponse(int status, String body, int contentLength) {
    responses.add(createResponse(status, body, contentLength));
  }

  private static HttpHandler createError(int status, String code) {
    return createResponse(status, "<Error><Code>" + code + "</Code></Error>", 0);
  }

  /** A {@code contentLength} of 0 selects chunked encoding. */
  private static HttpHandler createResponse(int status, String body, int contentLength) {
    return exchange -> {
      exchange.sendResponseHeaders(status, contentLength);
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
      exchange.getResponseBody().flush();
    };
  }
}
