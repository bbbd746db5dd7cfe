package io.weir.store.s3;

import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.exception.ApiCallAttemptTimeoutException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.CopyObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;
import software.amazon.awssdk.services.s3.model.UploadPartResponse;

/**
 * Sends large bodies, others on a slow link, and requests that make the server write an object,
 * with the timeouts of an {@link UploadPacer}. Its connections have no socket timeout, which would
 * start while a body is still in the kernel's buffers. Thread-safe.
 */
final class UploadClient implements AutoCloseable {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  /** How many times faster than an upload the server is first assumed to write an object. */
  private static final int SERVER_SPEEDUP = 16;

  /** A timeout grows in proportion to the size, but the server can be slow for any object. */
  private static final long MIN_PACED_BYTES = 1 << 20;

  private final S3Location location;
  private final ThrottlingMonitor throttling;
  private final UploadPacer pacer;

  /** The rates of copies and of completions depend neither on the link nor on each other. */
  private final UploadPacer copyPacer;

  private final UploadPacer completionPacer;
  private @Nullable S3Client client;
  private boolean closed;

  UploadClient(S3Location location, S3Client probeClient, ThrottlingMonitor throttling) {
    this.throttling = throttling;
    this.location = location;
    BooleanSupplier serverProbe = () -> probeServer(probeClient, location);
    pacer = new UploadPacer(serverProbe);
    copyPacer = new UploadPacer(serverProbe);
    completionPacer = new UploadPacer(serverProbe);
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

  CopyObjectResponse copyObject(CopyObjectRequest.Builder request, long sizeBytes) {
    return copyPacer.sendObject(
        computePacedBytes(sizeBytes),
        timeout ->
            openClient()
                .copyObject(
                    request
                        .overrideConfiguration(override -> override.apiCallTimeout(timeout))
                        .build()));
  }

  void completeUpload(CompleteMultipartUploadRequest.Builder request, long sizeBytes) {
    completionPacer.sendObject(
        computePacedBytes(sizeBytes),
        timeout ->
            openClient()
                .completeMultipartUpload(
                    request
                        .overrideConfiguration(override -> override.apiCallTimeout(timeout))
                        .build()));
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
      client = location.createClient(throttling, Duration.ZERO);
    }
    return client;
  }

  /** Returns the size of an upload that takes as long as the server's write of an object. */
  private static long computePacedBytes(long sizeBytes) {
    return Math.max(MIN_PACED_BYTES, sizeBytes / SERVER_SPEEDUP);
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
