package io.weir.store.s3;

import java.net.SocketTimeoutException;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Sends large bodies, and others on a slow link, with the timeouts of an {@link UploadPacer}. Its
 * connections have no socket timeout, which would start while a body is still in the kernel's
 * buffers. Thread-safe.
 */
final class UploadClient implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  private final S3Location location;
  private final UploadPacer pacer;
  private @Nullable S3Client client;
  private boolean closed;

  UploadClient(S3Location location, S3Client probeClient) {
    this.location = location;
    pacer = new UploadPacer(() -> probeServer(probeClient, location));
  }

  boolean isLinkSlow(long sizeBytes) {
    return pacer.isLinkSlow(sizeBytes);
  }

  /**
   * Takes the failure of an upload with fixed timeouts. Returns true if a slow link explains it, so
   * that this client should repeat it.
   */
  boolean adaptToFailure(SdkException failure, long sizeBytes) {
    return (failure instanceof ApiCallAttemptTimeoutException
            || failure.getCause() instanceof SocketTimeoutException)
        && pacer.handleTimeout(sizeBytes, 1);
  }

  PutObjectResponse putObject(PutObjectRequest request, RequestBody body, long sizeBytes) {
    return pacer.sendObject(
        sizeBytes,
        timeout ->
            openClient()
                .putObject(
                    request.toBuilder()
                        .overrideConfiguration(override -> override.apiCallTimeout(timeout))
                        .build(),
                    body));
  }

  UploadPartResponse uploadPart(UploadPartRequest request, RequestBody body, long sizeBytes) {
    return pacer.sendPart(
        sizeBytes,
        timeout ->
            openClient()
                .uploadPart(
                    request.toBuilder()
                        .overrideConfiguration(override -> override.apiCallTimeout(timeout))
                        .build(),
                    body));
  }

  @Override
  public synchronized void close() {
    closed = true;
    if (client != null) {
      client.close();
    }
  }

  /** Most processes never send a large body. */
  private synchronized S3Client openClient() {
    if (closed) {
      throw SdkException.create("the store is closed", null);
    }
    if (client == null) {
      client = location.createClient(Duration.ZERO);
    }
    return client;
  }

  private static boolean probeServer(S3Client client, S3Location location) {
    try {
      client.headBucket(
          request ->
              request
                  .bucket(location.bucket())
                  .overrideConfiguration(override -> override.apiCallTimeout(PROBE_TIMEOUT)));
      return true;
    } catch (SdkException exception) {
      return exception instanceof S3Exception response && response.statusCode() < 500;
    }
  }
}
