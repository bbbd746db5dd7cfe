package io.weir.format.registry;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.weir.api.io.MalformedRecordException;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonName;
import io.weir.codec.json.JsonNaming;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.net.URLEncoder;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends requests to the first server of a registry that answers. Blocking and thread-safe. */
final class RegistryClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(5);
  private static final String CONTENT_TYPE = "application/vnd.schemaregistry.v1+json";
  private static final int MAX_RESPONSE_BYTES = 16 << 20;
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** An answer with a status from 400 to 499, which a repetition is unlikely to change. */
  static final class RefusalException extends IOException {
    private static final long serialVersionUID = 1;

    /** The registry's own code, such as 40403, or 0 if the answer is not a registry's. */
    final int errorCode;

    RefusalException(String message, int errorCode) {
      super(message);
      this.errorCode = errorCode;
    }
  }

  record ErrorBody(@JsonName("error_code") int errorCode, @Nullable String message) {}

  private final List<URI> servers;
  private final @Nullable String authorization;

  RegistryClient(List<URI> servers, @Nullable String authorization) {
    this.servers = servers;
    this.authorization = authorization;
  }

  /** Sends a GET if {@code body} is null, and otherwise a POST. */
  <R extends Record> R sendRequest(String path, byte @Nullable [] body, Class<R> responseType)
      throws IOException {
    var causes = new ArrayList<String>();
    RefusalException notFound = null;
    for (URI server : servers) {
      String request = (body == null ? "GET " : "POST ") + server + path;
      HttpResponse<byte[]> response;
      try {
        response = exchangeMessages(URI.create(server + path), body);
      } catch (ExecutionException exception) {
        causes.add(request + ": " + exception.getCause());
        continue;
      }
      int status = response.statusCode();
      if (status == 200 && parseBody(response.body(), responseType) instanceof R result) {
        return result;
      }
      ErrorBody error = parseBody(response.body(), ErrorBody.class);
      String cause =
          "%s: status=%d%s"
              .formatted(
                  request,
                  status,
                  error == null ? " without a registry's answer" : ": " + error.message());
      if (status / 100 == 4 && status != 408 && status != 429) {
        var refusal =
            new RefusalException(
                "the schema registry refuses " + cause, error == null ? 0 : error.errorCode());
        if (status != 404) {
          throw refusal;
        }
        // This server may lag behind the next one.
        notFound = refusal;
      }
      causes.add(cause);
    }
    if (notFound != null) {
      throw notFound;
    }
    throw new IOException("the schema registry is unavailable: " + String.join("; ", causes));
  }

  private HttpResponse<byte[]> exchangeMessages(URI uri, byte @Nullable [] body)
      throws ExecutionException, InterruptedIOException {
    var request = HttpRequest.newBuilder(uri).timeout(TIMEOUT).header("Accept", CONTENT_TYPE);
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    if (body != null) {
      request
          .header("Content-Type", CONTENT_TYPE)
          .POST(HttpRequest.BodyPublishers.ofByteArray(body));
    }
    var handler =
        HttpResponse.BodyHandlers.limiting(
            HttpResponse.BodyHandlers.ofByteArray(), MAX_RESPONSE_BYTES);
    try {
      // The request's own timeout ends with the response's headers.
      return HTTP.sendAsync(request.build(), handler)
          .orTimeout(2 * TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
          .get();
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during a request to the schema registry");
    }
  }

  static String encodeSegment(String name) {
    return URLEncoder.encode(name, UTF_8).replace("+", "%20");
  }

  private static <R extends Record> @Nullable R parseBody(byte[] body, Class<R> type) {
    try {
      return Json.createDecoder(type, JsonNaming.UNCHANGED).decodeValue(body, 0, body.length);
    } catch (MalformedRecordException _) {
      return null;
    }
  }
}
