package io.weir.testing.job;

import static io.weir.testing.job.BranchingJob.SAVED_STEP_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.testing.job.BranchingJob.Change;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Restores the savepoint that each release wrote for {@link BranchingJob}, with random changes. The
 * user intends some, and passes the options that their refusal prints. The others are mistakes.
 * Each sink that no intended change affects must be exact, or the restore must be refused with an
 * unchanged savepoint.
 */
final class RandomRestoreTest {
  private static final List<String> RELEASES = List.of("0.1.0", "0.2.0", "0.3.0");
  private static final int STEP_COUNT = 80;
  private static final Pattern OPTION = Pattern.compile("--(allow-[a-z-]+)=(\\S+)");

  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("weir.seedCount", 90));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void isExactOrRefused(long seed) throws IOException {
    var random = new SplittableRandom(seed);
    String release = RELEASES.get((int) (seed % RELEASES.size()));
    Set<Change> intended = drawChanges(random, random.nextInt(4));
    Set<Change> changes = drawChanges(random, random.nextInt(3));
    changes.addAll(intended);
    Map<String, String> parameters = findOverrides(release, intended);
    var exactIds = new HashSet<>(listSinkIds(changes));
    intended.forEach(change -> exactIds.remove(change.sinkId));
    if (changes.contains(Change.EXCHANGE_FILTERS) && parameters.toString().contains("join:code")) {
      // That override declares that the filters are unchanged.
      exactIds.remove(Change.EXCHANGE_FILTERS.sinkId);
    }
    parameters.putAll(createParameters(changes));

    ObjectStore store = readFixture(release);
    JobTestDriver driver;
    try {
      driver = restoreJob(store, parameters, random.nextInt(4) > 0);
    } catch (IllegalArgumentException _) {
      assertThat(readObjects(store)).isEqualTo(readObjects(readFixture(release)));
      return;
    }
    checkOutput(driver, changes, exactIds, release + " " + parameters);
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0"})
  void restoresTheUnchangedGraphWithItsPreviousJob(String release) throws IOException {
    ObjectStore store = readFixture(release);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> restoreJob(store, Map.of(), false))
        .withMessageContaining(release.equals("0.3.0") ? "join:code" : "--previous-jar");

    checkOutput(restoreJob(store, Map.of(), true), Set.of(), listSinkIds(Set.of()), release);
  }

  /** The checks of the plan precede those of the waiting records, so two refusals can occur. */
  private static Map<String, String> findOverrides(String release, Set<Change> changes)
      throws IOException {
    var overrides = new TreeMap<String, String>();
    for (int refusalCount = 0; ; refusalCount++) {
      Map<String, String> parameters = createParameters(changes);
      parameters.putAll(overrides);
      try {
        restoreJob(readFixture(release), parameters, true).close();
        return overrides;
      } catch (IllegalArgumentException refusal) {
        assertThat(refusalCount).as(refusal.getMessage()).isLessThan(2);
        OPTION
            .matcher(refusal.getMessage())
            .results()
            .forEach(
                option ->
                    overrides.merge(
                        "weir." + option.group(1),
                        option.group(2),
                        (given, added) -> given + "," + added));
      }
    }
  }

  /**
   * Compares the output before and after the savepoint with that of a run that is never stopped.
   */
  private static void checkOutput(
      JobTestDriver restored, Set<Change> changes, Set<String> sinkIds, String description) {
    try (restored;
        var saved = new JobTestDriver(new BranchingJob(), Map.of());
        var uninterrupted = new JobTestDriver(new BranchingJob(), createParameters(changes))) {
      BranchingJob.pipeSteps(saved, 0, SAVED_STEP_COUNT);
      for (JobTestDriver driver : List.of(restored, uninterrupted)) {
        BranchingJob.pipeSteps(driver, 0, STEP_COUNT);
        driver.finishInput();
      }
      for (String id : sinkIds) {
        var lines = new ArrayList<>(restored.readOutput(id, String.class));
        if (listSinkIds(Set.of()).contains(id)) {
          lines.addAll(saved.readOutput(id, String.class));
        }
        assertThat(lines)
            .as("%s of %s", id, description)
            .isNotEmpty()
            .containsExactlyInAnyOrderElementsOf(uninterrupted.readOutput(id, String.class));
      }
    }
  }

  private static JobTestDriver restoreJob(
      ObjectStore store, Map<String, String> parameters, boolean hasPreviousJob) {
    var job = new BranchingJob();
    return new JobTestDriver(
        job, parameters, Map.of(), store, hasPreviousJob ? job : null, Map.of());
  }

  private static Set<Change> drawChanges(SplittableRandom random, int count) {
    Set<Change> changes = EnumSet.noneOf(Change.class);
    random
        .ints(count, 0, Change.values().length)
        .forEach(index -> changes.add(Change.values()[index]));
    return changes;
  }

  private static Map<String, String> createParameters(Set<Change> changes) {
    var parameters = new TreeMap<String, String>();
    changes.forEach(change -> parameters.put(change.name(), "true"));
    return parameters;
  }

  private static Set<String> listSinkIds(Set<Change> changes) {
    var ids =
        new HashSet<>(
            List.of("sum-sink", "count-sink", "joined-sink", "direct-sink", "split-sink"));
    if (!changes.contains(Change.REMOVE_AUDIT)) {
      ids.add(Change.REMOVE_AUDIT.sinkId);
    }
    if (changes.contains(Change.ADD_WINDOW)) {
      ids.add(Change.ADD_WINDOW.sinkId);
    }
    return ids;
  }

  private static ObjectStore readFixture(String release) throws IOException {
    return StoredFormatTest.readFixture(
        Path.of("src/test/resources/branching-" + release + ".zip"));
  }

  private static Map<String, String> readObjects(ObjectStore store) throws IOException {
    var contents = new TreeMap<String, String>();
    for (ObjectInfo object : store.listObjects("", "")) {
      contents.put(object.name(), Arrays.toString(store.readObject(object.name())));
    }
    return contents;
  }
}
