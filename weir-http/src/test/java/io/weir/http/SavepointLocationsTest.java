package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.weir.coordinator.state.RefusalException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SavepointLocationsTest {
  @ParameterizedTest
  @CsvSource({
    "/data/store, /data/store/savepoints/grid-5",
    "file:/data/store, /data/store/savepoints/grid-5",
    "s3://bucket, s3://bucket/savepoints/grid-5",
    "s3://bucket/weir/?endpoint=http://127.0.0.1:1/, s3://bucket/weir/savepoints/grid-5?endpoint=http://127.0.0.1:1/"
  })
  void createsDefaultWithinStore(String storeLocation, String expected) {
    assertThat(SavepointLocations.createDefault(storeLocation, "grid", 5)).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({
    "/data/store/, /data/store/a/../savepoints/x",
    "file:/data/store, /data/store/savepoints/x/",
    "s3://bucket, s3://bucket/savepoints/x",
    "s3://bucket/a%20b, s3://bucket/a%20b/savepoints/%78",
    "s3://bucket/weir/?region=a, s3://bucket/weir/savepoints/x?region=a"
  })
  void findsPrefixWithinStore(String storeLocation, String location) {
    assertThat(SavepointLocations.getPrefix(storeLocation, location)).isEqualTo("savepoints/x/");
  }

  @ParameterizedTest
  @CsvSource({
    "/data/store, /data/store2/x",
    "/data/store, /data/store/../x",
    "s3://bucket, s3://bucket2/x",
    "s3://bucket?region=a, s3://bucket/x?region=b"
  })
  void refusesPrefixOutsideStore(String storeLocation, String location) {
    assertThatThrownBy(() -> SavepointLocations.getPrefix(storeLocation, location))
        .isInstanceOf(RefusalException.class);
  }

  @ParameterizedTest
  @CsvSource({
    "store/jobs, true",
    "store/jobs/grid-5/backup, true",
    "store/savepoints/../coordinator/jobs/backup, true",
    "alias/grid-5/backup, true",
    "volume/backup, true",
    "other/jobs/grid-5/backup, true",
    "store/savepoints/jobs/backup, false",
    "store/jobs-backup, false",
    "jobs/backup, false"
  })
  void refusesLocationsThatAClusterManages(String path, boolean managed, @TempDir Path directory)
      throws IOException {
    for (String name : List.of("store", "other")) {
      Files.createFile(
          Files.createDirectories(directory.resolve(name + "/coordinator")).resolve("cluster"));
    }
    Files.createSymbolicLink(
        directory.resolve("store/jobs"), Files.createDirectory(directory.resolve("volume")));
    Files.createSymbolicLink(
        directory.resolve("alias"), Files.createDirectory(directory.resolve("other/jobs")));
    Throwable refusal =
        catchThrowable(
            () ->
                SavepointLocations.checkUnmanaged(
                    directory.resolve(path).toString(), directory.resolve("store").toString()));
    if (managed) {
      assertThat(refusal).hasMessageContaining("in a cluster's store");
    } else {
      assertThat(refusal).isNull();
    }
  }

  @Test
  void refusesRelativeMissingAndUnknownLocations(@TempDir Path directory) {
    assertThatThrownBy(() -> SavepointLocations.openLocation("relative", true))
        .isInstanceOf(RefusalException.class)
        .hasMessageContaining("not absolute");
    assertThatThrownBy(
            () -> SavepointLocations.openLocation(directory.resolve("missing").toString(), false))
        .hasMessageContaining("is no directory");
    assertThatThrownBy(() -> SavepointLocations.openLocation("unknown://location", false))
        .hasMessageContaining("scheme=unknown");
  }
}
