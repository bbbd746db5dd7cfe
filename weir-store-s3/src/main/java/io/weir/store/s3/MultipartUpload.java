package io.weir.store.s3;

import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.CompletedPart;
import software.amazon.awssdk.services.s3.model.UploadPartRequest;

/** Writes one object to a temporary file, and uploads each part as soon as it is complete. */
final class MultipartUpload implements WritableByteChannel {
  /** S3's minimum for each part but the last. */
  private static final long MIN_PART_BYTES = 5 << 20;

  /** A failure repeats a part, so a very large object has more parts instead of larger ones. */
  private static final long PREFERRED_MAX_PART_BYTES = 32 << 20;

  private static final int PREFERRED_PART_COUNT = 32;

  /** S3's limit. */
  private static final int MAX_PART_COUNT = 10_000;

  private final UploadClient client;
  private final UploadPartRequest template;
  private final long partBytes;
  private final FileChannel file;
  private final ExecutorService executor;
  private final List<Future<CompletedPart>> parts = new ArrayList<>();
  private long writtenBytes;
  private long startedBytes;

  /** {@code template} has the bucket, the key and the upload id. */
  MultipartUpload(
      UploadClient client, UploadPartRequest template, long sizeBytes, int connectionCount)
      throws IOException {
    this.client = client;
    this.template = template;
    partBytes =
        Math.max(
            Math.clamp(
                Math.ceilDiv(sizeBytes, PREFERRED_PART_COUNT),
                MIN_PART_BYTES,
                PREFERRED_MAX_PART_BYTES),
            Math.ceilDiv(sizeBytes, MAX_PART_COUNT));
    // On POSIX the file is unlinked at once, so that a killed process leaves nothing.
    file =
        FileChannel.open(
            Files.createTempFile("weir-upload-", null),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
    executor =
        Executors.newFixedThreadPool(
            connectionCount,
            Thread.ofPlatform()
                .daemon()
                .inheritInheritableThreadLocals(false)
                .name("s3-part-", 0)
                .factory());
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    int byteCount = file.write(source);
    writtenBytes += byteCount;
    while (writtenBytes - startedBytes >= partBytes) {
      startPart(partBytes);
    }
    return byteCount;
  }

  /** Uploads the remaining bytes, and waits for all parts. */
  List<CompletedPart> finishParts() throws IOException {
    if (writtenBytes > startedBytes) {
      startPart(writtenBytes - startedBytes);
    }
    var completed = new ArrayList<CompletedPart>();
    try {
      for (Future<CompletedPart> part : parts) {
        completed.add(part.get());
      }
    } catch (ExecutionException exception) {
      if (exception.getCause() instanceof RuntimeException cause) {
        throw cause;
      }
      throw new IOException(exception);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted during an upload");
    }
    return completed;
  }

  @Override
  public boolean isOpen() {
    return file.isOpen();
  }

  /** Waits for the parts in flight, since S3 may keep one that ends after the upload's abort. */
  @Override
  public void close() throws IOException {
    parts.forEach(part -> part.cancel(false));
    executor.close();
    file.close();
  }

  private void startPart(long length) {
    long start = startedBytes;
    startedBytes += length;
    int partNumber = parts.size() + 1;
    UploadPartRequest request = template.toBuilder().partNumber(partNumber).build();
    RequestBody body =
        RequestBody.fromContentProvider(
            () -> new PartStream(start, start + length), length, S3Store.CONTENT_TYPE);
    parts.add(
        executor.submit(
            () ->
                CompletedPart.builder()
                    .partNumber(partNumber)
                    .eTag(client.uploadPart(request, body, length).eTag())
                    .build()));
  }

  /** Reads a range of the file, and leaves it open for other parts and attempts. */
  private final class PartStream extends InputStream {
    private final long end;
    private long position;

    PartStream(long start, long end) {
      this.position = start;
      this.end = end;
    }

    @Override
    public int read() throws IOException {
      var bytes = new byte[1];
      return read(bytes, 0, 1) < 0 ? -1 : bytes[0] & 0xff;
    }

    @Override
    public int read(byte[] bytes, int offset, int length) throws IOException {
      if (position == end) {
        return -1;
      }
      int byteCount =
          file.read(
              ByteBuffer.wrap(bytes, offset, (int) Math.min(length, end - position)), position);
      position += Math.max(0, byteCount);
      return byteCount;
    }
  }
}
