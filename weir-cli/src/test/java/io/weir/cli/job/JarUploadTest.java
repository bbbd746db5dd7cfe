package io.weir.cli.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.jar.JarInputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JarUploadTest {
  private Path jar;

  @BeforeEach
  void writeJarWithoutManifest(@TempDir Path directory) throws IOException {
    jar = directory.resolve("job.jar");
    try (var output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.putNextEntry(new ZipEntry("a/Jobs$Orders.class"));
      output.write(new byte[] {1, 2, 3});
    }
  }

  @Test
  void namesTheClassInAReproducibleManifest() throws IOException {
    byte[] bytes = JarUpload.readJar(jar, "a.Jobs$Orders");
    try (var input = new JarInputStream(new ByteArrayInputStream(bytes))) {
      assertThat(input.getManifest().getMainAttributes().getValue("Weir-Job"))
          .isEqualTo("a.Jobs$Orders");
      assertThat(input.getNextEntry().getTimeLocal().getYear()).isEqualTo(2000);
      assertThat(input.readAllBytes()).containsExactly(1, 2, 3);
    }
    assertThat(jar).hasBinaryContent(JarUpload.readJar(jar, null));
  }

  @Test
  void refusesAClassThatTheJarLacks() {
    assertThatThrownBy(() -> JarUpload.readJar(jar, "a.Jobs.Orders"))
        .hasMessageContaining("--class=a.Jobs.Orders is not in");
  }
}
