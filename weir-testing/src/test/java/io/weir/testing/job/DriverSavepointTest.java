package io.weir.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.weir.api.store.ObjectStore;
import io.weir.store.MemoryStore;
import io.weir.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A driver's savepoint includes the records that its sinks hold back. */
final class DriverSavepointTest {
  @Test
  void restoresTheRecordsInAReorderBuffer() throws IOException {
    checkRepeatedRestores(new HeldOutputJob(true), new MemoryStore(() -> {}));
  }

  /** The driver of 0.2.0 wrote the fixture before any input. */
  @Test
  void restoresAnUnkeyedSinkThatAnEarlierDriverOrdered() throws IOException {
    checkRepeatedRestores(
        new HeldOutputJob(false),
        StoredFormatTest.readFixture(Path.of("src/test/resources/unkeyed-sink-0.2.0.zip")));
  }

  /** The driver of 0.2.0 wrote the fixture after 2 records, while its sink held "r1 direct". */
  @Test
  @ExpectedFailure(
      value = "driver-savepoint-wrong-values",
      message = "the savepoint lacks the output record with id=0")
  void restoresTheRecordsThatAnEarlierDriverHeld() throws IOException {
    ObjectStore store =
        StoredFormatTest.readFixture(Path.of("src/test/resources/held-output-0.2.0.zip"));
    assertThatCode(
            () -> {
              try (var driver =
                  new JobTestDriver(
                      new HeldOutputJob(true),
                      Map.of(),
                      Map.of(),
                      store,
                      new HeldOutputJob(true),
                      Map.of())) {
                HeldOutputJob.pipeRecords(driver, 2);
                driver.finishInput();
                assertThat(driver.readOutput("output", String.class)).contains("r1 direct");
              }
            })
        .doesNotThrowAnyException();
  }

  private static void checkRepeatedRestores(HeldOutputJob job, ObjectStore initialStore)
      throws IOException {
    var values = new ArrayList<String>();
    ObjectStore store = initialStore;
    for (int recordCount = 2; recordCount <= 3; recordCount++) {
      try (var driver = new JobTestDriver(job, Map.of(), Map.of(), store, job, Map.of())) {
        HeldOutputJob.pipeRecords(driver, recordCount);
        values.addAll(driver.readOutput("output", String.class));
        store = new MemoryStore(() -> {});
        driver.stopWithSavepoint(store);
      }
    }
    try (var driver = new JobTestDriver(job, Map.of(), Map.of(), store)) {
      HeldOutputJob.pipeRecords(driver, 4);
      driver.finishInput();
      values.addAll(driver.readOutput("output", String.class));
    }
    assertThat(values)
        .containsExactlyInAnyOrder(
            "r0 direct",
            "r0 joined",
            "r1 direct",
            "r1 joined",
            "r2 direct",
            "r2 joined",
            "r3 direct",
            "r3 joined");
  }
}
