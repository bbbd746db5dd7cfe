package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.testing.server.PostgresServer;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.TempDir;

/** Records what a release stores, for {@link ReleaseUpgradeTest}. Run by tests/write-fixture. */
@EnabledIfSystemProperty(named = "weir.release", matches = ".+")
final class ReleaseFixtureWriter {
  /** The input of a fixture ends before this event time. */
  static final long INPUT_END_TIME = 20_000;

  /** In a fixture whose name ends with this, the savepoint has regions. */
  static final String REGIONS_SUFFIX = "-regions";

  private static final long STOP_TIME = 10_000;
  private static final long RECORD_DELAY_MILLIS = 100;

  /** Long enough for several checkpoints, and too short for the delayed readings. */
  private static final long COORDINATOR_OUTAGE_MILLIS = 4000;

  private static final String STORED_PATHS =
      "(input|output|savepoint|kafka|cluster/store|cluster/nodes)/.*|cluster/(cluster\\.json|secret|token)|job\\.jar|postgres\\.sql";

  /** The brokers rebuild these, and the indexes are large sparse files. */
  private static final String OMITTED_PATHS = "kafka/.*(index|/server\\.properties|\\.lock)";

  /**
   * The records must outlast the default retention, since the tests run long after the recording.
   */
  private static final Map<String, String> TOPIC_SETTINGS = Map.of("retention.ms", "-1");

  @TempDir Path directory;
  private final Path target = Path.of(System.getProperty("weir.release", ""), "weir-cli/target");

  @Test
  void writeFixture() throws Exception {
    try (var postgres = new PostgresServer();
        var cluster = new TestCluster(directory)) {
      var workload = new ReleaseWorkload(cluster, postgres);
      startJobs(workload);
      runRelease("job stop stopped");
      runRelease("job stop saved --savepoint " + directory.resolve("savepoint"));
      runRelease("job cancel saved");
      // Without coordinators, checkpoints continue and their output stays unpublished.
      killNodes("coordinator-", 3);
      workload.appendInput(STOP_TIME, INPUT_END_TIME);
      Thread.sleep(COORDINATOR_OUTAGE_MILLIS);
      killNodes("worker-", 2);
      checkLastCheckpoints(postgres);
      dumpDatabase(postgres);
    }
    writeArchive(
        ReleaseWorkload.FIXTURE_DIRECTORY.resolve(System.getProperty("weir.fixture") + ".zip"));
  }

  private void startJobs(ReleaseWorkload workload) throws Exception {
    String bootstrapServers = workload.cluster().bootstrapServers;
    workload.writeSettings(RECORD_DELAY_MILLIS);
    new TopicDump(ReleaseJob.PRICE_TOPIC, 1, TOPIC_SETTINGS, List.of())
        .createTopic(bootstrapServers);
    workload.appendInput(0, STOP_TIME);
    runRelease(
        "cluster start --workers 2 --threads 1 --worker-memory 256m --base-port "
            + TestPorts.reservePorts());
    Path jar = compileJob(ReleaseJob.class, "job.jar");
    for (String name : ReleaseWorkload.JOB_NAMES) {
      new TopicDump(name, 2, TOPIC_SETTINGS, List.of()).createTopic(bootstrapServers);
      Files.createDirectories(directory.resolve("output").resolve(name));
      workload
          .postgres()
          .executeSql(
              "CREATE TABLE " + name + " (id bigserial, series text, time bigint, amount bigint)");
      String jarArguments =
          name.equals("saved") && System.getProperty("weir.fixture").endsWith(REGIONS_SUFFIX)
              ? "%s --param costs-directory=%s/costs"
                  .formatted(compileJob(RegionalReleaseJob.class, "regions.jar"), directory)
              : jar.toString();
      runRelease("job submit %s --name %s --param destination=%2$s".formatted(jarArguments, name));
      workload.waitForOutput(name, 2 * ReleaseJob.WINDOW_MILLIS);
    }
  }

  private Path compileJob(Class<?> job, String fileName) throws IOException {
    Path classes = directory.resolve("classes");
    Path jar = directory.resolve(fileName);
    Path manifest =
        Files.writeString(directory.resolve("manifest"), "Weir-Job: " + job.getName() + "\n");
    runJdkProgram(
        "javac -proc:none -sourcepath src/test/java -cp %s/lib/* -d %s src/test/java/%s.java"
            .formatted(target, classes, job.getName().replace('.', '/')));
    runJdkProgram("jar --create --file %s --manifest %s -C %s .".formatted(jar, manifest, classes));
    return jar;
  }

  private void killNodes(String idPrefix, int nodeCount) throws IOException {
    for (int number = 1; number <= nodeCount; number++) {
      String pid =
          Files.readString(directory.resolve("cluster/pids/" + idPrefix + number + ".pid"));
      ProcessHandle.of(Long.parseLong(pid.strip())).orElseThrow().destroyForcibly();
    }
  }

  /** The newest checkpoint may be incomplete, so this checks the objects of the last two. */
  private void checkLastCheckpoints(PostgresServer postgres) throws IOException, SQLException {
    try (Stream<Path> paths = Files.walk(directory.resolve("cluster/store/jobs"))) {
      for (Path object :
          paths
              .filter(path -> path.toString().matches(".*/running-.*/checkpoints/[0-9].*"))
              .sorted(Comparator.reverseOrder())
              .limit(4)
              .toList()) {
        assertThat(Files.readString(object, StandardCharsets.ISO_8859_1).contains("inputs"))
            .as("%s has channel state", object)
            .isTrue();
      }
    }
    assertThat(postgres.executeSql("SELECT id FROM running WHERE time >= " + STOP_TIME)).isEmpty();
  }

  private void dumpDatabase(PostgresServer postgres) throws IOException {
    String dump =
        runProgram(
            "pg_dump --rows-per-insert=1000 " + postgres.getUrl().substring("jdbc:".length()));
    // A line that starts with a backslash is a command of psql.
    Files.write(
        directory.resolve("postgres.sql"),
        dump.lines().filter(line -> !line.startsWith("\\")).toList());
  }

  private void writeArchive(Path file) throws IOException {
    Files.createDirectories(file.getParent());
    try (var archive = new ZipOutputStream(Files.newOutputStream(file));
        Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).sorted().toList()) {
        String name = directory.relativize(path).toString();
        if (name.matches(STORED_PATHS) && !name.matches(OMITTED_PATHS)) {
          archive.putNextEntry(new ZipEntry(name));
          Files.copy(path, archive);
        }
      }
    }
  }

  private void runRelease(String arguments) throws IOException {
    runJdkProgram(
        "java -cp %s/weir-cli.jar:%1$s/lib/* io.weir.cli.Main %s --directory %s/cluster"
            .formatted(target, arguments, directory));
  }

  private static void runJdkProgram(String command) throws IOException {
    var _ = runProgram(System.getProperty("java.home") + "/bin/" + command);
  }

  private static String runProgram(String command) throws IOException {
    Process process = new ProcessBuilder(command.split(" ", -1)).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    return new TestCluster.Result(process.onExit().join().exitValue(), output)
        .requireSuccess()
        .output();
  }
}
