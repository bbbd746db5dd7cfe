package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.store.ObjectInfo;
import io.weir.http.Polling;
import io.weir.state.checkpoint.PinnedCheckpoints;
import io.weir.state.checkpoint.PinningStore;
import io.weir.store.DirectoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the grid job on a history that is built in parts and never copied. */
@Tag("process")
final class LinkedSavepointTest {
  private static final int SLOT_COUNT = 3;
  private static final String JOB_OPTIONS =
      "--window-ms 10000 --lateness-ms 1000 --season-windows " + SLOT_COUNT;
  private static final String CHECK_OPTIONS = JOB_OPTIONS + " --preloaded-meters 2000";

  @TempDir Path directory;

  @Test
  void readsLinkedFilesAndIncludesThemInTheNextSavepoint() throws IOException {
    try (var cluster = new TestCluster(directory)) {
      cluster.startCluster(2, 1, "--coordinators 1");
      cluster.runGridcheck("topics").requireSuccess();
      Path history = directory.resolve("cluster/store/history");
      buildHistory(cluster, history);
      List<ObjectInfo> historyObjects = listObjects(history);
      cluster
          .submitGridJob("linked", JOB_OPTIONS, "--link-savepoint --savepoint " + history)
          .requireSuccess();
      assertThat(listObjects(directory.resolve("cluster/store/jobs")))
          .noneMatch(object -> object.name().contains("-p0-"));
      writeAndVerify(cluster, "--readings 15000 --start-ms 1767225600000 --no-close");

      Path exported = directory.resolve("exported");
      assertThat(cluster.runWeir("job stop linked --savepoint " + history).output())
          .contains("not empty");
      Path managed = directory.resolve("cluster/store/jobs/backup");
      assertThat(cluster.runWeir("job stop linked --savepoint " + managed).output())
          .contains("below jobs/");
      assertThat(cluster.runWeir("job list").output()).doesNotContain("STOPPED");
      cluster.runWeir("job stop linked --savepoint " + exported).requireSuccess();
      Path pinnedLink = directory.resolve("cluster/store/pinned-link");
      Path moved = Files.move(history, directory.resolve("moved"));
      assertThat(cluster.runWeir("savepoint create linked --pin").output())
          .contains("lacks the object");
      Files.move(moved, history);
      cluster.runWeir("savepoint create linked --pin --to " + pinnedLink).requireSuccess();
      cluster.runWeir("job cancel linked").requireSuccess();
      checkEqualState(pinnedLink, exported);
      assertThat(listObjects(history)).isEqualTo(historyObjects);
      Files.move(history, directory.resolve("removed"));

      assertThat(
              cluster
                  .submitGridJob("copy", JOB_OPTIONS, "--link-savepoint --savepoint " + exported)
                  .output())
          .contains("below the cluster's store");
      cluster.submitGridJob("copy", JOB_OPTIONS, "--savepoint " + exported).requireSuccess();
      Path pinned = directory.resolve("cluster/store/pinned");
      moveThroughPinnedSavepoint(cluster, pinned);
      writeAndVerify(cluster, "--readings 30000 --start-ms 1767225616000");
      cluster.runGridcheck("verify --part 3 " + CHECK_OPTIONS).requireSuccess();
      try (var store = new DirectoryStore(pinned)) {
        store.deleteObjects(listObjects(pinned).stream().map(ObjectInfo::name).toList());
      }
      cluster.runWeir("job stop restored").requireSuccess();
      cluster.runWeir("savepoint create restored --pin").requireSuccess();
      Polling.waitUntil(
          Duration.ofSeconds(30),
          "the files of job copy remain",
          () ->
              listObjects(directory.resolve("cluster/store/jobs")).stream()
                  .noneMatch(object -> object.name().startsWith("copy-")));
    }
  }

  private void moveThroughPinnedSavepoint(TestCluster cluster, Path pinned) throws IOException {
    cluster.runWeir("job stop copy").requireSuccess();
    cluster.runWeir("savepoint create copy --pin --to " + pinned).requireSuccess();
    cluster.runWeir("job cancel copy").requireSuccess();
    assertThat(listObjects(pinned))
        .anyMatch(object -> object.name().equals(PinnedCheckpoints.OBJECT_NAME))
        .noneMatch(object -> object.name().contains("/files/"));
    cluster.submitGridJob("restored", JOB_OPTIONS, "--savepoint " + pinned).requireSuccess();
  }

  private static void checkEqualState(Path pinned, Path copied) throws IOException {
    try (var cluster = new DirectoryStore(pinned.resolve("..").normalize());
        var savepoint = new DirectoryStore(pinned);
        var expected = new DirectoryStore(copied)) {
      var actual = new PinningStore(savepoint, cluster, pinned.getFileName() + "/");
      List<ObjectInfo> objects = expected.listObjects("jobs/", "");
      assertThat(objects).anyMatch(object -> object.name().contains("-p0-"));
      assertThat(actual.listObjects("jobs/", "")).containsAll(objects);
      for (ObjectInfo object : objects) {
        assertThat(actual.readObject(object.name())).isEqualTo(expected.readObject(object.name()));
      }
    }
  }

  private void buildHistory(TestCluster cluster, Path location) throws IOException {
    Path file = directory.resolve("slot.csv");
    for (int slot = 0; slot < SLOT_COUNT; slot++) {
      cluster
          .runGridcheck("history --slot %d --output %s %s".formatted(slot, file, CHECK_OPTIONS))
          .requireSuccess();
      cluster
          .runWithoutCluster(
              "savepoint build %s --to %s --part %d --param bootstrap-servers=%s --param history-file=%s %s"
                  .formatted(
                      TestCluster.GRID_JAR,
                      location,
                      slot,
                      cluster.bootstrapServers,
                      file,
                      TestCluster.toParameters(JOB_OPTIONS)))
          .requireSuccess();
    }
    cluster
        .runWithoutCluster("savepoint merge " + location + " --part-count " + SLOT_COUNT)
        .requireSuccess();
  }

  private static void writeAndVerify(TestCluster cluster, String loadOptions) throws IOException {
    cluster
        .runGridcheck(
            "backlog --no-count --rate 1000 --meters 2000 " + loadOptions + " " + JOB_OPTIONS)
        .requireSuccess();
    assertThat(
            cluster
                .runGridcheck("verify " + CHECK_OPTIONS)
                .requireSuccess()
                .parseLastLine()
                .at("/windows/received")
                .asInt())
        .isGreaterThan(1000);
  }

  private static List<ObjectInfo> listObjects(Path location) throws IOException {
    try (var store = new DirectoryStore(location)) {
      return store.listObjects("", "");
    }
  }
}
