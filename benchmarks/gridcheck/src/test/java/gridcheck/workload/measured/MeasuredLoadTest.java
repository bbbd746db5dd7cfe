package gridcheck.workload.measured;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import gridcheck.job.JobParameters;
import gridcheck.job.RecordKey;
import gridcheck.workload.InputRecord;
import gridcheck.workload.PartitionSource;
import gridcheck.workload.WorkloadContext;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MeasuredLoadTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 30, 5000})
  void generatesExactCountInDefaultPartitions(int meterCount) {
    WorkloadContext context = createContext(1, meterCount);
    List<PartitionSource> sources = new MeasuredLoad().createReadingSources(context);
    long readingCount = 0;
    for (int partition = 0; partition < sources.size(); partition++) {
      for (InputRecord record : streamRecords(sources.get(partition)).toList()) {
        assertEquals(partition, new RecordKey(record.key()).getPartition(sources.size()));
        assertTrue(
            record.sendTimeMs() >= context.startMs() && record.sendTimeMs() < context.getEndMs());
        readingCount++;
      }
    }
    assertEquals(context.readingCount(), readingCount);
  }

  @Test
  void dependsOnSeedAlone() {
    assertEquals(hashReadings(1), hashReadings(1));
    assertNotEquals(hashReadings(1), hashReadings(2));
  }

  private static int hashReadings(long seed) {
    return new MeasuredLoad()
        .createReadingSources(createContext(seed, 5000)).stream()
            .flatMap(MeasuredLoadTest::streamRecords)
            .mapToInt(record -> Arrays.hashCode(record.value()))
            .sum();
  }

  private static WorkloadContext createContext(long seed, int meterCount) {
    return new WorkloadContext(
        JobParameters.DEFAULTS, seed, 1_000_000, 12_345, 1000, meterCount, 100, 64);
  }

  private static Stream<InputRecord> streamRecords(PartitionSource source) {
    return Stream.generate(source::nextRecord).takeWhile(Objects::nonNull);
  }
}
