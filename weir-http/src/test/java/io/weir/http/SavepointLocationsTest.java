package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.leader.RefusalException;
import java.nio.file.Path;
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
