package io.weir.store.s3;

import io.weir.api.io.ContextClassLoader;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.api.store.ScanningStore;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import software.amazon.awssdk.awscore.AwsRequestOverrideConfiguration;
import software.amazon.awssdk.core.exception.RetryableException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.CopyObjectRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.PutObjectResponse;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Stores objects in an S3 bucket. */
final class S3Store implements ScanningStore {
  private static final long MAX_OBJECT_BYTES = 5_000_000_000_000L;

  /** S3's limit for a copy in one request. */
  private static final long MAX_COPY_BYTES = 5_000_000_000L;

  /**
   * S3 accepts 1,000, but a server that deletes them one by one then exceeds the socket timeout.
   */
  private static final int MAX_DELETE_COUNT = 64;

  private static final int MAX_DELETE_CONNECTION_COUNT = 4;
  static final String CONTENT_TYPE = "application/octet-stream";

  /** Larger objects are uploaded in parts, and are not hedged. */
  private static final long MAX_BUFFERED_BYTES =
      Math.min(8 << 20, Runtime.getRuntime().maxMemory() / 32);

  /** The transfer of this size takes about as long as a request's fixed delay. */
  private static final int STRIPE_BYTES = 1_000_000;

  /** As long as the attempts of a request to a silent server take. */
  private static final Duration MAX_THROTTLED_READ_TIME = Duration.ofSeconds(60);

  private interface Request<T> {
    T sendRequest() throws IOException;
  }

  private final S3Location location;
  private final String bucket;
  private final S3Client client;
  private final UploadClient uploadClient;
  private final ParallelUploader uploader;
  private final Hedger hedger;

  /** Against the latencies of small requests, every large one would seem slow. */
  private final Hedger largeRequestHedger;

  S3Store(S3Location location) {
    this.location = location;
    this.bucket = location.bucket();
    var throttling = new ThrottlingMonitor();
    this.client = location.createClient(throttling);
    hedger = new Hedger(location.copyCount(), throttling);
    largeRequestHedger = new Hedger(1, throttling);
    uploadClient = new UploadClient(location, client, throttling);
    uploader = new ParallelUploader(client, uploadClient, location);
  }

  @Override
  public void putObject(String name, ObjectContent content) throws IOException {
    long sizeBytes = content.getSizeBytes();
    if (sizeBytes > MAX_OBJECT_BYTES) {
      throw new IOException(
          "sizeBytes=" + sizeBytes + " of " + name + " exceeds " + MAX_OBJECT_BYTES);
    }
    PutObjectRequest request = createPut(name, sizeBytes).build();
    if (sizeBytes > MAX_BUFFERED_BYTES) {
      translateErrors(
          name,
          () -> {
            uploader.uploadObject(getKey(name), content);
            return true;
          });
      return;
    }
    var output = new ByteArrayOutputStream((int) sizeBytes);
    content.writeTo(Channels.newChannel(output));
    byte[] bytes = output.toByteArray();
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new ByteArrayInputStream(bytes), bytes.length, CONTENT_TYPE);
    translateErrors(name, () -> sendBody(request, body, sizeBytes));
  }

  @Override
  public int getStripeBytes() {
    return STRIPE_BYTES;
  }

  /** Copies on the server if both stores use the same one, and one request can. */
  @Override
  public void copyObject(ObjectStore source, ObjectInfo object, String name) throws IOException {
    if (!(object.sizeBytes() <= MAX_COPY_BYTES
        && source.unwrapStore() instanceof S3Store other
        && Objects.equals(other.location.endpoint(), location.endpoint()))) {
      ScanningStore.super.copyObject(source, object, name);
      return;
    }
    translateErrors(
        name,
        () ->
            uploadClient.copyObject(
                CopyObjectRequest.builder()
                    .sourceBucket(other.bucket)
                    .sourceKey(other.getKey(object.name()))
                    .destinationBucket(bucket)
                    .destinationKey(getKey(name)),
                object.sizeBytes()));
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) throws IOException {
    return translateErrors(
        name,
        () -> {
          try {
            client.putObject(
                createPut(name, content.length).ifNoneMatch("*").build(),
                RequestBody.fromBytes(content));
            return true;
          } catch (S3Exception exception) {
            if (exception.statusCode() == 412) {
              return false;
            }
            throw exception;
          }
        });
  }

  @Override
  public byte[] readObject(String name) throws IOException {
    return translateErrors(
        name,
        () ->
            client.getObject(
                request -> request.bucket(bucket).key(getKey(name)),
                (response, body) -> {
                  var bytes = new byte[Math.toIntExact(response.contentLength())];
                  readBody(body, ByteBuffer.wrap(bytes));
                  return bytes;
                }));
  }

  @Override
  public void readRange(String name, long offset, ByteBuffer target) throws IOException {
    if (!target.hasRemaining()) {
      return;
    }
    String range = "bytes=" + offset + "-" + (offset + target.remaining() - 1);
    long length =
        repeatThrottledRead(
            name,
            () ->
                client.getObject(
                    request -> request.bucket(bucket).key(getKey(name)).range(range),
                    (response, body) -> {
                      if (response.contentLength() == target.remaining()) {
                        readBody(body, target.duplicate());
                      }
                      return response.contentLength();
                    }));
    if (length != target.remaining()) {
      throw new EOFException("object " + name + " returned length=" + length + " for " + range);
    }
    target.position(target.limit());
  }

  @Override
  public boolean hasObject(String name) throws IOException {
    try {
      var _ =
          translateErrors(
              name, () -> client.headObject(request -> request.bucket(bucket).key(getKey(name))));
      return true;
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  @Override
  public void scanObjects(String prefix, String startAfter, ObjectVisitor visitor)
      throws IOException {
    boolean startsAtPrefix = startAfter.compareTo(prefix) < 0 || startAfter.isEmpty();
    if (!startsAtPrefix && !startAfter.startsWith(prefix)) {
      // SeaweedFS answers such a request with keys outside the prefix.
      return;
    }
    var pages =
        client
            .listObjectsV2Paginator(
                request ->
                    request
                        .bucket(bucket)
                        .prefix(getKey(prefix))
                        .encodingType(EncodingType.URL)
                        .startAfter(startsAtPrefix ? null : getKey(startAfter)))
            .iterator();
    while (pages.hasNext()) {
      for (var object : translateErrors(prefix, pages::next).contents()) {
        String name = object.key().substring(location.prefix().length());
        if (!name.endsWith("/") && name.compareTo(startAfter) > 0) {
          visitor.visitObject(new ObjectInfo(name, object.size()));
        }
      }
    }
  }

  @Override
  public void deleteObjects(Collection<String> names) throws IOException {
    translateErrors(
        "",
        () ->
            names.stream()
                .map(name -> ObjectIdentifier.builder().key(getKey(name)).build())
                .gather(Gatherers.windowFixed(MAX_DELETE_COUNT))
                .gather(Gatherers.mapConcurrent(MAX_DELETE_CONNECTION_COUNT, this::deleteBatch))
                .toList());
  }

  @Override
  public void close() {
    hedger.close();
    largeRequestHedger.close();
    uploadClient.close();
    client.close();
  }

  /** On a slow link, a hedged request would only take bandwidth from the original. */
  private PutObjectResponse sendBody(PutObjectRequest request, RequestBody body, long sizeBytes)
      throws IOException {
    Supplier<PutObjectResponse> pacedPut = () -> uploadClient.putObject(request, body, sizeBytes);
    if (uploadClient.isLinkSlow(sizeBytes)) {
      return pacedPut.get();
    }
    if (sizeBytes > Hedger.SMALL_REQUEST_BYTES) {
      return largeRequestHedger.sendRequest(sizeBytes, pacedPut);
    }
    try {
      return hedger.sendRequest(sizeBytes, () -> client.putObject(request, body));
    } catch (SdkException exception) {
      if (!uploadClient.adaptToFailure(exception, sizeBytes)) {
        throw exception;
      }
      return pacedPut.get();
    }
  }

  /** The socket timeout covers only reads, so a stalled upload needs a timeout of its own. */
  private static AwsRequestOverrideConfiguration createUploadTimeout(long sizeBytes) {
    return AwsRequestOverrideConfiguration.builder()
        .apiCallAttemptTimeout(UploadPacer.computeTimeout(sizeBytes, 1))
        .build();
  }

  private DeleteObjectsResponse deleteBatch(List<ObjectIdentifier> batch) {
    DeleteObjectsResponse response =
        client.deleteObjects(
            request -> request.bucket(bucket).delete(delete -> delete.objects(batch).quiet(true)));
    // The status is 200 even if every key failed.
    if (!response.errors().isEmpty()) {
      String message = "cannot delete from bucket=" + bucket + ": " + response.errors().getFirst();
      throw new UncheckedIOException(message, new IOException(message));
    }
    return response;
  }

  private PutObjectRequest.Builder createPut(String name, long sizeBytes) {
    return PutObjectRequest.builder()
        .bucket(bucket)
        .key(getKey(name))
        .overrideConfiguration(createUploadTimeout(sizeBytes));
  }

  private String getKey(String name) {
    return location.prefix() + name;
  }

  /** Fills {@code target}. The SDK repeats the request after a RetryableException. */
  private static void readBody(InputStream body, ByteBuffer target) {
    try {
      var channel = Channels.newChannel(body);
      while (target.hasRemaining()) {
        if (channel.read(target) < 0) {
          throw new EOFException("the response lacks byteCount=" + target.remaining());
        }
      }
    } catch (IOException exception) {
      throw RetryableException.create(exception.getMessage(), exception);
    }
  }

  /**
   * A restore can exceed the server's request limit, and would start anew after one failed read.
   * The SDK pauses between the attempts of each call.
   */
  private <T> T repeatThrottledRead(String name, Request<T> request) throws IOException {
    long deadlineNanos = System.nanoTime() + MAX_THROTTLED_READ_TIME.toNanos();
    while (true) {
      try {
        return translateErrors(name, request);
      } catch (IOException exception) {
        if (!(exception.getCause() instanceof S3Exception response
            && ThrottlingMonitor.isThrottlingStatus(response.statusCode())
            && System.nanoTime() - deadlineNanos < 0)) {
          throw exception;
        }
      }
    }
  }

  private <T> T translateErrors(String name, Request<T> request) throws IOException {
    try (var _ = new ContextClassLoader(S3Store.class)) {
      return request.sendRequest();
    } catch (NoSuchKeyException _) {
      throw new NoSuchFileException(name);
    } catch (SdkException | UncheckedIOException exception) {
      String message = "s3://" + bucket + "/" + getKey(name) + ": " + exception.getMessage();
      throw exception instanceof S3Exception response && response.statusCode() == 416
          ? new EOFException(message)
          : new IOException(message, exception);
    }
  }
}
