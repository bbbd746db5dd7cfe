package io.weir.operator;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.EventTime;
import io.weir.api.Job;
import io.weir.operator.TimeJobs.Event;
import io.weir.testing.job.JobTestDriver;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Histories of many segments, whose versions arrive out of order and far ahead of the records. */
final class LongVersionHistoryTest {
  private static final int PARTITION_COUNT = 3;
  private static final int ROUND_MILLIS = 1_000;

  /** By key, the version names in the order of log time and partition. */
  private final List<TreeMap<Long, String>> model = List.of(new TreeMap<>(), new TreeMap<>());

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void matchesASortedMap(long seed) {
    var random = new Random(seed);
    Job job =
        TimeJobs.createJoinJob(seed % 2 == 0, TimeJobs.SOURCE_WITH_KEYS, EventTime.ofLogTime());
    long eventTime = 0;
    try (var driver = new JobTestDriver(job, Map.of(), Map.of("versions", PARTITION_COUNT))) {
      for (long end = ROUND_MILLIS; end <= 6 * ROUND_MILLIS; end += ROUND_MILLIS) {
        pipeVersions(driver, random, end);
        var expected = new ArrayList<String>();
        for (long limit = random.nextLong(eventTime + 1, end); eventTime < limit; eventTime++) {
          int key = random.nextInt(model.size());
          driver.pipeInputAt(
              "events", 0, eventTime, new Event("" + key, eventTime, "" + eventTime));
          Map.Entry<Long, String> version =
              model.get(key).lowerEntry((eventTime + 1) * PARTITION_COUNT);
          expected.add(eventTime + "=" + (version == null ? "none" : version.getValue()));
        }
        assertThat(driver.readOutput("results", String.class)).isEqualTo(expected);
        if (random.nextBoolean()) {
          driver.updateJob(job, Map.of());
        }
      }
    }
  }

  private void pipeVersions(JobTestDriver driver, Random random, long end) {
    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
      for (long time = end - ROUND_MILLIS; time < end; time += random.nextInt(4)) {
        int key = random.nextInt(model.size());
        String name = random.nextInt(5) == 0 ? "none" : "version-" + random.nextInt();
        if (name.equals("none")) {
          driver.pipeTombstone("versions", partition, time, ("" + key).getBytes(UTF_8));
        } else {
          driver.pipeInputAt("versions", partition, time, new Event("" + key, time, name));
        }
        model.get(key).put(time * PARTITION_COUNT + partition, name);
      }
    }
    driver.advanceLogTime("versions", end);
  }
}
