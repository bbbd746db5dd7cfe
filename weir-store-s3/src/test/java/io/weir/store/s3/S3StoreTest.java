package io.weir.store.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.testing.server.SeaweedServer;
import io.weir.testing.store.ObjectStoreContract;
import java.io.IOException;
import java.net.URI;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import software.amazon.awssdk.services.s3.S3Client;

@Tag("process")
class S3StoreTest extends ObjectStoreContract {
  private static SeaweedServer server;

  @BeforeAll
  static void startServer() throws IOException {
    server = new SeaweedServer();
  }

  @AfterAll
  static void stopServer() throws IOException {
    if (server != null) {
      server.close();
    }
  }

  @Override
  protected ObjectStore openStore() {
    return new S3StoreProvider()
        .openStore(URI.create(server.getStoreUri("stores/" + UUID.randomUUID())));
  }

  @Test
  void storesLargeObjectsInParts() throws IOException {
    try (var store = openStore()) {
      for (int sizeBytes : new int[] {20 << 20, (20 << 20) + 1}) {
        var bytes = new byte[sizeBytes];
        new SplittableRandom(sizeBytes).nextBytes(bytes);
        store.putObject("large-" + sizeBytes, ObjectContent.wrapBytes(bytes));
        assertThat(Arrays.mismatch(store.readObject("large-" + sizeBytes), bytes)).isEqualTo(-1);
      }
    }
  }

  @Test
  void abortsOnlyTheExpiredUploadsBelowItsPrefix() {
    var location = S3Location.parseUri(URI.create(server.getStoreUri("expiry")));
    var throttling = new ThrottlingMonitor();
    try (S3Client client = location.createClient(throttling)) {
      for (String key : List.of("expiry/own", "expiry-other/foreign")) {
        client.createMultipartUpload(request -> request.bucket(location.bucket()).key(key));
      }
      Supplier<List<String>> listKeys =
          () ->
              client
                  .listMultipartUploads(request -> request.bucket(location.bucket()))
                  .uploads()
                  .stream()
                  .map(upload -> upload.key())
                  .filter(key -> key.startsWith("expiry"))
                  .toList();
      var uploader =
          new ParallelUploader(client, new UploadClient(location, client, throttling), location);
      uploader.abortExpiredUploads(Instant.now());
      assertThat(listKeys.get()).hasSize(2);
      uploader.abortExpiredUploads(
          Instant.now().plus(ParallelUploader.MAX_UPLOAD_AGE).plusSeconds(1));
      assertThat(listKeys.get()).containsExactly("expiry-other/foreign");
    }
  }

  @Test
  void reportsAMissingBucketAsAnOutageAndNotAsAnAbsentObject() throws IOException {
    try (var store =
        new S3StoreProvider()
            .openStore(URI.create(server.getStoreUri("a").replace("//weir/", "//absent/")))) {
      assertThatThrownBy(() -> store.readObject("b"))
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("s3://absent/a/b");
    }
  }
}
