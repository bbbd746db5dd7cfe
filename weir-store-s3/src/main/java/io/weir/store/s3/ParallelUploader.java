package io.weir.store.s3;

import io.weir.api.store.ObjectContent;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.http.HttpStatusCode;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CompleteMultipartUploadRequest;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/**
 * Uploads large objects on several connections, since one carries only about 100 MB/s, and aborts
 * the uploads that killed processes have left. Thread-safe. See journal/window-close.md.
 */
final class ParallelUploader {
  static final Duration MAX_UPLOAD_AGE = Duration.ofHours(2);

  private static final Logger LOGGER = LoggerFactory.getLogger(ParallelUploader.class);
  private static final int MAX_CONNECTIONS_PER_OBJECT = 8;

  /** The user metadata that identifies the upload of an object. */
  private static final String TOKEN_NAME = "weir-upload";

  /** Each upload has one connection in any case. This limit leaves some for other requests. */
  private static final int MAX_EXTRA_CONNECTION_COUNT = 24;

  private final S3Client client;
  private final UploadClient uploadClient;
  private final S3Location location;
  private final Semaphore extraConnections = new Semaphore(MAX_EXTRA_CONNECTION_COUNT);
  private final AtomicReference<Instant> nextCleanupTime = new AtomicReference<>(Instant.EPOCH);

  /** By upload id. If the server omits a start time, it is that of the first listing. */
  private Map<String, Instant> startTimes = Map.of();

  ParallelUploader(S3Client client, UploadClient uploadClient, S3Location location) {
    this.uploadClient = uploadClient;
    this.client = client;
    this.location = location;
  }

  void uploadObject(String key, ObjectContent content) throws IOException {
    String token = UUID.randomUUID().toString();
    String uploadId =
        client
            .createMultipartUpload(
                request ->
                    request.bucket(location.bucket()).key(key).metadata(Map.of(TOKEN_NAME, token)))
            .uploadId();
    try {
      List<CompletedPart> parts = uploadParts(key, uploadId, content);
      completeUpload(key, uploadId, token, parts, content.getSizeBytes());
    } catch (IOException | RuntimeException exception) {
      abortUpload(key, uploadId);
      throw exception;
    }
    startCleanupIfDue();
  }

  /** Aborts the uploads below the store's prefix that are older than {@link #MAX_UPLOAD_AGE}. */
  synchronized void abortExpiredUploads(Instant now) {
    var listedTimes = new HashMap<String, Instant>();
    try {
      for (var upload :
          client
              .listMultipartUploadsPaginator(
                  request -> request.bucket(location.bucket()).prefix(location.prefix()))
              .uploads()) {
        Instant startTime =
            upload.initiated() == null
                ? startTimes.getOrDefault(upload.uploadId(), now)
                : upload.initiated();
        listedTimes.put(upload.uploadId(), startTime);
        if (startTime.plus(MAX_UPLOAD_AGE).isBefore(now)) {
          abortUpload(upload.key(), upload.uploadId());
        }
      }
      startTimes = listedTimes;
    } catch (SdkException | IllegalStateException exception) {
      LOGGER.warn(
          "cannot list the uploads of bucket={}: {}", location.bucket(), exception.toString());
    }
  }

  private List<CompletedPart> uploadParts(String key, String uploadId, ObjectContent content)
      throws IOException {
    var template =
        UploadPartRequest.builder().bucket(location.bucket()).key(key).uploadId(uploadId).build();
    int connectionCount = 1;
    while (connectionCount < MAX_CONNECTIONS_PER_OBJECT && extraConnections.tryAcquire()) {
      connectionCount++;
    }
    try (var upload =
        new MultipartUpload(uploadClient, template, content.getSizeBytes(), connectionCount)) {
      content.writeTo(upload);
      return upload.finishParts();
    } finally {
      extraConnections.release(connectionCount - 1);
    }
  }

  /**
   * An upload no longer exists once it is complete, so the repetition of a request whose response
   * was lost gets 404. So does an aborted upload, whose {@code token} no object has.
   */
  private void completeUpload(
      String key, String uploadId, String token, List<CompletedPart> parts, long sizeBytes) {
    try {
      uploadClient.completeUpload(
          CompleteMultipartUploadRequest.builder()
              .bucket(location.bucket())
              .key(key)
              .uploadId(uploadId)
              .multipartUpload(upload -> upload.parts(parts)),
          sizeBytes);
    } catch (S3Exception exception) {
      if (exception.statusCode() != HttpStatusCode.NOT_FOUND || !hasToken(key, token)) {
        throw exception;
      }
    }
  }

  private boolean hasToken(String key, String token) {
    try {
      var object = client.headObject(request -> request.bucket(location.bucket()).key(key));
      return object.metadata().containsValue(token);
    } catch (NoSuchKeyException _) {
      return false;
    }
  }

  private void startCleanupIfDue() {
    Instant now = Instant.now();
    Instant dueTime = nextCleanupTime.get();
    if (now.isAfter(dueTime) && nextCleanupTime.compareAndSet(dueTime, now.plus(MAX_UPLOAD_AGE))) {
      Thread.ofPlatform()
          .daemon()
          .inheritInheritableThreadLocals(false)
          .name("s3-cleanup")
          .start(() -> abortExpiredUploads(now));
    }
  }

  private void abortUpload(String key, String uploadId) {
    try {
      client.abortMultipartUpload(
          request -> request.bucket(location.bucket()).key(key).uploadId(uploadId));
    } catch (SdkException | IllegalStateException exception) {
      LOGGER.warn("cannot abort the upload of key={}: {}", key, exception.toString());
    }
  }
}
