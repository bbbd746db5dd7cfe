package io.weir.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.coordinator.savepoint.DependentSavepointException;
import io.weir.coordinator.state.RefusalException;
import io.weir.coordinator.state.RegionRecord;
import io.weir.protocol.format.FormatVersion;
import io.weir.protocol.job.RuntimeParameters;
import io.weir.protocol.job.SavepointClaim;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SavepointSchedulerTest {
  private final SampleJob job = new SampleJob(1);
  private final FakeControl control = new FakeControl(job);
  private final List<String> completedLocations = new ArrayList<>();
  @TempDir Path directory;
  private long epochMillis = 1_800_000_000_000L;
  private boolean failing;
  private SavepointScheduler scheduler;

  @BeforeEach
  void scheduleJob() throws IOException {
    ScheduleLocation.prepareLocation(directory.toString(), List.of(), () -> {});
    job.parameters.put(RuntimeParameters.SAVEPOINT_LOCATION, directory.toString());
    job.parameters.put(RuntimeParameters.SAVEPOINT_INTERVAL, "100");
    job.parameters.put(RuntimeParameters.SAVEPOINT_COUNT, "2");
    control.savepointListener = this::writeSavepoint;
    changeLeader();
  }

  @AfterEach
  void restoreFormatVersion() {
    FormatVersion.initializeActive(FormatVersion.getLatest());
  }

  @Test
  void keepsTheIntervalAcrossLeaders() {
    for (int round = 0; round < 10; round++) {
      advanceClock(35);
      changeLeader();
    }
    assertThat(completedLocations).hasSize(4);
    assertThat(completedLocations.get(1)).endsWith("/sample-1/scheduled-20270115T080140.000Z");
  }

  @Test
  void deletesOnlyItsOwnSavepoints() throws IOException {
    for (String path :
        List.of("sample-1/manual", "sample-10/scheduled-20200101T000000.000Z", "other")) {
      writeForeignSavepoint(path);
    }
    List<String> foreignLocations = List.copyOf(completedLocations);
    advanceClock(500);
    assertThat(listStored()).hasSize(5).containsAll(foreignLocations);
  }

  @ParameterizedTest
  @ValueSource(strings = {"kept", "other-job-1"})
  void countsNoSavepointOfASubdirectory(String name) throws IOException {
    advanceClock(150);
    writeForeignSavepoint("sample-1/" + name + "/scheduled-20270115T080200.000Z");
    writeForeignSavepoint("sample-1/" + name + "/scheduled-20270115T080210.000Z");
    failing = true;
    advanceClock(100);
    assertThat(listStored()).containsExactlyInAnyOrderElementsOf(completedLocations).hasSize(4);

    failing = false;
    advanceClock(60);
    assertThat(listStored()).contains(completedLocations.get(1)).hasSize(4);
  }

  /** A deposed leader's delayed write can complete a savepoint whose files are already deleted. */
  @Test
  void keepsItsLastSavepointWhenADeletedOneGetsItsDescription() throws IOException {
    job.parameters.put(RuntimeParameters.SAVEPOINT_COUNT, "1");
    advanceClock(1);
    failing = true;
    advanceClock(200);
    Path deleted = directory.resolve("sample-1/scheduled-20270115T080140.000Z");
    Files.createFile(Files.createDirectory(deleted).resolve("savepoint"));
    changeLeader();
    advanceClock(200);
    assertThat(listStored()).contains(completedLocations.getFirst());

    failing = false;
    advanceClock(60);
    assertThat(listStored()).containsExactly(completedLocations.getLast());
  }

  /** The deposed leader also writes its last file after the deletion. */
  @Test
  void ignoresASavepointThatIsDescribedAfterItsDeletion() throws IOException {
    advanceClock(1);
    failing = true;
    advanceClock(200);
    Path deleted = directory.resolve("sample-1/scheduled-20270115T080140.000Z");
    createFile(deleted.resolve("jobs/last"));
    createFile(deleted.resolve("savepoint"));
    changeLeader();
    advanceClock(1);
    assertThat(scheduler.listStatuses().getFirst().location())
        .isEqualTo(completedLocations.getFirst());
    createFile(deleted.resolve("jobs/last"));
    createFile(deleted.resolve("savepoint"));
    assertThat(listStored()).isEqualTo(completedLocations);
    assertThat(SavepointLocations.listSavepoints(deleted.toString())).isEmpty();

    failing = false;
    advanceClock(60);
    assertThat(listStored()).isEqualTo(completedLocations).hasSize(2);
    assertThat(deleted.resolve("savepoint")).doesNotExist();
  }

  @Test
  void deletesNothingOnceItIsDeposed() throws IOException {
    Path successorFile = directory.resolve("sample-1/scheduled-20270115T075959.000Z/jobs/data");
    failing = true;
    control.savepointListener =
        location -> {
          // The successor's clock is behind, and its copy is in progress.
          control.leader = false;
          createFile(successorFile);
          writeSavepoint(location);
        };
    advanceClock(1);
    assertThat(successorFile).exists();
  }

  @Test
  void reportsAFailureAndKeepsTheEarlierSavepoints() throws IOException {
    advanceClock(150);
    failing = true;
    advanceClock(1000);
    assertThat(listStored()).isEqualTo(completedLocations).hasSize(2);
    assertThat(scheduler.listStatuses().getFirst())
        .extracting(SavepointScheduler.Status::location, SavepointScheduler.Status::error)
        .containsExactly(completedLocations.getLast(), "injected");

    failing = false;
    advanceClock(60);
    assertThat(scheduler.listStatuses().getFirst().error()).isNull();
    assertThat(countDirectories()).isEqualTo(2);
  }

  @Test
  void savesNoStoppedJobAndNothingOnAFollower() {
    control.leader = false;
    advanceClock(200);
    control.leader = true;
    job.state = RegionRecord.State.STOPPED;
    advanceClock(200);
    assertThat(completedLocations).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void retainsTheLastSavepointsUnderFailuresAndClockSteps(int seed) throws IOException {
    var random = new Random(seed);
    for (int round = 0; round < 60; round++) {
      failing = random.nextInt(3) == 0;
      if (random.nextInt(4) == 0) {
        epochMillis += random.nextInt(-500_000, 500_000);
        changeLeader();
      }
      int previousCount = completedLocations.size();
      int seconds = random.nextInt(150);
      advanceClock(seconds);
      int count = completedLocations.size();
      assertThat(listStored()).isEqualTo(completedLocations.subList(Math.max(0, count - 2), count));
      assertThat(countDirectories()).isLessThanOrEqualTo(4);
      assertThat(count - previousCount).isBetween(failing || seconds <= 100 ? 0 : 1, 2);
    }
  }

  /** Each fault strikes between two tries or during one. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 5})
  void reportsOnlySavepointsThatStayOnItsVolume(int seed, @TempDir Path detached)
      throws IOException {
    var random = new Random(seed);
    job.parameters.put(RuntimeParameters.SAVEPOINT_COUNT, "1");
    advanceClock(1);
    for (int round = 0; round < 20; round++) {
      int fault = random.nextInt(5);
      Path volume = fault < 2 ? detached.resolve("volume-" + round) : directory;
      Runnable unmount = () -> replaceDirectory(directory, volume, random.nextBoolean());
      List<String> expected = listStored();
      control.savepointListener =
          location -> {
            if (fault == 2) {
              throw new DependentSavepointException("injected");
            }
            writeSavepoint(location);
            if (fault == 1) {
              unmount.run();
            } else if (fault == 3) {
              // A successor has listed it as unfinished, and deletes it after this try.
              control.term++;
            } else if (fault == 4) {
              deleteFile(Path.of(location, SavepointClaim.SCHEDULE_MARKER_NAME));
            }
          };
      if (fault == 0) {
        unmount.run();
      }
      advanceClock(101);
      assertThat(scheduler.listStatuses().getFirst().error()).as("fault=%d", fault).isNotNull();
      if (fault < 2) {
        assertThat(!Files.exists(directory) || directory.toFile().list().length == 0).isTrue();
        Files.deleteIfExists(directory);
        Files.move(volume, directory);
      }
      assertThat(listStored()).as("fault=%d", fault).containsAll(expected);

      control.savepointListener = this::writeSavepoint;
      advanceClock(101);
      assertThat(scheduler.listStatuses().getFirst().error()).isNull();
      assertThat(listStored()).containsExactly(scheduler.listStatuses().getFirst().location());
    }
  }

  @Test
  void keepsTheErrorDuringTheNextTry() {
    advanceClock(1);
    failing = true;
    advanceClock(100);
    var errors = new ArrayList<String>();
    control.savepointListener = _ -> errors.add(scheduler.listStatuses().getFirst().error());
    advanceClock(60);
    assertThat(errors).containsExactly("injected");
  }

  @Test
  void continuesALocationThatHasSavepointsAndNoMarker() {
    advanceClock(1);
    deleteFile(directory.resolve(ScheduleLocation.MARKER_NAME));
    advanceClock(100);
    assertThat(completedLocations).hasSize(2);
  }

  /** Release 0.4.0 writes no marker of the location. */
  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void continuesAnUnfinishedFirstSavepointOnlyDuringAnUpgrade(int formatVersion) {
    FormatVersion.initializeActive(formatVersion);
    deleteFile(directory.resolve(ScheduleLocation.MARKER_NAME));
    createFile(directory.resolve("sample-1/scheduled-20270115T075959.000Z/scheduled"));
    advanceClock(1);
    assertThat(completedLocations).hasSize(formatVersion == 4 ? 1 : 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void acceptsNoMountPointThatReplacesItsLocationDuringATry(
      int formatVersion, @TempDir Path detached) {
    FormatVersion.initializeActive(formatVersion);
    Path volume = detached.resolve("volume");
    var clockReadCount = new AtomicInteger();
    scheduler =
        new SavepointScheduler(
            control,
            () -> {
              // The second read lies between the listing and the first write of a try.
              if (clockReadCount.incrementAndGet() == 2) {
                replaceDirectory(directory, volume, true);
              }
              return epochMillis;
            },
            Runnable::run);
    advanceClock(200);
    assertThat(completedLocations).isEmpty();
    assertThat(scheduler.listStatuses().getFirst().error()).contains("lacks object=");
  }

  @Test
  void refusesACommandWhoseLocationIsInUseAndUnmounted() {
    deleteFile(directory.resolve(ScheduleLocation.MARKER_NAME));
    assertThatThrownBy(
            () ->
                ScheduleLocation.prepareLocation(
                    directory.toString(), List.of("sample-1"), () -> {}))
        .hasMessageContaining("lacks object=savepoint-location");
    assertThat(directory).isEmptyDirectory();
  }

  private static void replaceDirectory(Path source, Path target, boolean leavesMountPoint) {
    try {
      Files.move(source, target);
      if (leavesMountPoint) {
        Files.createDirectory(source);
      }
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private static void deleteFile(Path file) {
    assertThat(file.toFile().delete()).isTrue();
  }

  private void changeLeader() {
    scheduler = new SavepointScheduler(control, () -> epochMillis, Runnable::run);
  }

  private void advanceClock(int seconds) {
    for (int second = 0; second < seconds; second++, epochMillis += 1000) {
      scheduler.advanceJobs();
    }
  }

  private List<String> listStored() throws IOException {
    return SavepointLocations.listSavepoints(directory.toString());
  }

  /** Counts the savepoints with data, complete or not. */
  private long countDirectories() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.endsWith("data")).count();
    }
  }

  private void writeForeignSavepoint(String path) {
    createFile(directory.resolve(path).resolve(SavepointClaim.SCHEDULE_MARKER_NAME));
    writeSavepoint(directory.resolve(path).toString());
  }

  private void writeSavepoint(String location) {
    createFile(Path.of(location, "jobs", "data"));
    if (failing) {
      throw new RefusalException("injected");
    }
    createFile(Path.of(location, "savepoint"));
    completedLocations.add(location);
  }

  private static void createFile(Path file) {
    try {
      Files.createDirectories(file.getParent());
      Files.createFile(file);
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }
}
