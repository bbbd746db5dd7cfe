package io.weir.connector.file;

import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.SourceReader;
import io.weir.testing.connector.RecordingOutput;
import java.io.IOException;
import java.lang.reflect.Field;
import java.lang.reflect.Modifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The heap for a followed file does not depend on its content, and their total is limited. */
final class ManyFilesTest {
  record Sale(long count, double amount) {}

  private static final int FILE_COUNT = 30;
  private static final String HEADER = "count;amount\n";

  @TempDir Path directory;

  /** Each file's first number fixes its decimal separator, which a released parser must keep. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void continuesFilesWithoutTheirParsersAndTails(int seed) throws Exception {
    var random = new Random(seed);
    var expected = new ArrayList<Sale>();
    for (int index = 0; index < FILE_COUNT; index++) {
      Files.writeString(getFile(index), HEADER + (index % 2 == 0 ? "0;2,5\n" : "0;2.5\n"));
      expected.add(new Sale(0, 2.5));
    }
    var output = new RecordingOutput<Sale>();
    SourceReader<Sale> reader = openReader(new FollowedFileBudget(1 << 20));
    for (int step = 1; step < 100; step++) {
      int index = random.nextInt(FILE_COUNT);
      int rowCount = 1 + random.nextInt(1 << random.nextInt(11));
      Files.writeString(getFile(index), (step + ";1.234\n").repeat(rowCount), APPEND);
      expected.addAll(Collections.nCopies(rowCount, new Sale(step, index % 2 == 0 ? 1234 : 1.234)));
      if (random.nextInt(3) == 0) {
        readAvailableRows(reader, output);
      }
    }
    readAvailableRows(reader, output);

    assertThat(output.listValues().stream().map(Sale::toString).sorted().toList())
        .isEqualTo(expected.stream().map(Sale::toString).sorted().toList());
    for (int index = 0; index < FILE_COUNT; index++) {
      var whole = new ReadPrefix();
      byte[] bytes = Files.readAllBytes(getFile(index));
      whole.appendBytes(bytes, 0, bytes.length);
      assertThat(reader.getLogIdentity(index)).startsWith(whole.getFingerprint().formatText());
    }
    Set<Object> objects = Collections.newSetFromMap(new IdentityHashMap<>());
    addReachableObjects(reader, objects);
    assertThat(objects.stream().filter(CsvParser.class::isInstance).count()).isOne();
    assertThat(
            objects.stream()
                .mapToInt(each -> each instanceof byte[] array ? array.length : 0)
                .sum())
        .isLessThan(100 * FILE_COUNT);
  }

  @ParameterizedTest
  @ValueSource(ints = {100_000, 1_000_000, 10_000_000})
  void parsesAtMostASixteenthOfItsMemoryAtOnce(int memoryBytes) throws IOException {
    Files.writeString(getFile(0), HEADER + "1;2\n".repeat(50_000));
    var source = FileSource.readOnce(directory, FileFormat.ofCsv(Sale.class));
    var output = new RecordingOutput<Sale>();
    try (var reader =
        new FileReader<>(
            source, createContext(1, memoryBytes), FollowedFileBudget.PROCESS, () -> {})) {
      reader.addPartition(0, SourceReader.EARLIEST_OFFSET);
      for (int earlierCount = 0; reader.pollRecords(output); earlierCount = output.entries.size()) {
        assertThat(4 * (output.entries.size() - earlierCount))
            .isLessThanOrEqualTo(memoryBytes / 16);
      }
    }
    assertThat(output.entries.size()).isEqualTo(50_000);
  }

  @Test
  void refusesFilesBeyondTheBudgetOfAllReaders() throws IOException {
    for (int index = 0; index < FILE_COUNT; index++) {
      Files.writeString(getFile(index), HEADER);
    }
    var budget = new FollowedFileBudget(FILE_COUNT * 3000);
    try (var _ = openReader(budget)) {
      assertThatIllegalStateException()
          .isThrownBy(() -> openReader(budget))
          .withMessageContainingAll(directory.toString(), "fileCount=30", "--worker-memory");
    }
    openReader(budget).close();

    assertThatIOException()
        .isThrownBy(() -> InputListing.readDirectory(directory, FILE_COUNT - 1))
        .withMessageContaining("more than maxFileCount=29");
  }

  @Test
  void waitsForTheReaderOfThePreviousAttempt() throws Exception {
    for (int index = 0; index < FILE_COUNT; index++) {
      Files.writeString(getFile(index), HEADER);
    }
    var budget = new FollowedFileBudget(FILE_COUNT * 3000);
    SourceReader<Sale> previous = openReader(budget, 1);
    var next = new FutureTask<>(() -> openReader(budget, 2));
    Thread thread = Thread.ofPlatform().start(next);
    while (thread.isAlive() && thread.getState() != Thread.State.TIMED_WAITING) {
      Thread.sleep(1);
    }
    assertThat(next).isNotDone();

    previous.close();
    next.get().close();
  }

  private static ConnectorContext createContext(int attempt, long memoryBytes) {
    return new ConnectorContext("job", "job-1", 1, attempt, "input", memoryBytes);
  }

  /** Opens the reader of a warm-up, which does not wait for the budget. */
  private SourceReader<Sale> openReader(FollowedFileBudget budget) {
    return openReader(budget, 0);
  }

  private SourceReader<Sale> openReader(FollowedFileBudget budget, int attempt) {
    var source = FileSource.followFiles(directory, FileFormat.ofCsv(Sale.class));
    var reader = new FileReader<>(source, createContext(attempt, 0), budget, () -> {});
    for (int index = 0; index < FILE_COUNT; index++) {
      reader.addPartition(index, SourceReader.EARLIEST_OFFSET);
    }
    return reader;
  }

  private Path getFile(int index) {
    return directory.resolve("%03d.csv".formatted(index));
  }

  private static void readAvailableRows(SourceReader<Sale> reader, RecordingOutput<Sale> output)
      throws IOException {
    for (boolean progressed = true; progressed; ) {
      progressed = reader.pollRecords(output);
    }
  }

  /** Follows collections and the fields of this package's classes. */
  private static void addReachableObjects(Object object, Set<Object> objects)
      throws IllegalAccessException {
    if (object == null || !objects.add(object)) {
      return;
    }
    for (Object element : object instanceof Collection<?> elements ? elements : List.of()) {
      addReachableObjects(element, objects);
    }
    if (object.getClass().getPackage() == ManyFilesTest.class.getPackage()) {
      for (Field field : object.getClass().getDeclaredFields()) {
        if (!Modifier.isStatic(field.getModifiers())) {
          field.setAccessible(true);
          addReachableObjects(field.get(object), objects);
        }
      }
    }
  }
}
