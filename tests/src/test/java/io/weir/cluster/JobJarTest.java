package io.weir.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.http.Polling;
import io.weir.testing.server.TestPorts;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A worker loads a JAR that exceeds its heap, and only if the store has it unchanged. */
@Tag("process")
final class JobJarTest {
  private static final int RESOURCE_BYTES = 48 << 20;

  @TempDir Path directory;

  @Test
  void loadsLargeJarAndRefusesCorruptOne() throws IOException {
    Files.writeString(directory.resolve("input.csv"), "id\n1\n");
    Path jar = JobJars.writeJar(SinkOutageJob.class, directory);
    var resource = new byte[RESOURCE_BYTES];
    new Random(1).nextBytes(resource);
    try (FileSystem archive = FileSystems.newFileSystem(jar)) {
      Files.write(archive.getPath("model.bin"), resource);
    }
    try (var cluster = new TestCluster(directory, false)) {
      cluster
          .runWeir(
              "cluster start --coordinators 1 --workers 1 --threads 1 --worker-memory 128m --base-port "
                  + TestPorts.reservePorts())
          .requireSuccess();
      cluster
          .runWeir("job submit %s --name large --param output=%s/out".formatted(jar, directory))
          .requireSuccess();

      cluster.runWeir("cluster stop").requireSuccess();
      Path object;
      try (Stream<Path> objects = Files.list(directory.resolve("cluster/store/jars"))) {
        object = objects.findFirst().orElseThrow();
      }
      byte[] bytes = Files.readAllBytes(object);
      bytes[bytes.length / 2] ^= 1;
      Files.write(object, bytes);
      cluster.runWeir("cluster start").requireSuccess();
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "no error names the corrupt JAR",
          () ->
              cluster
                  .getJobStatus("large")
                  .path("errors")
                  .toString()
                  .contains(object.getFileName() + " is corrupt"));

      cluster.runWeir("job update large --jar " + jar).requireSuccess();
      Files.createFile(directory.resolve("available"));
      Polling.waitUntil(
          TestCluster.TIMEOUT,
          "the job does not finish with the uploaded JAR",
          () -> cluster.getJobStatus("large").path("state").asText().equals("FINISHED"));
      assertThat(object).hasSameBinaryContentAs(jar);
    }
  }
}
