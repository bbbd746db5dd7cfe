package io.weir.cli.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class JobRegistryTest {
  private static final String LIBRARY_TRACE = "\tat org.example.Cache.run(Cache.java:1)";

  @Test
  void separatesTheJobsWithThreadsFromThoseInTheStackTrace(@TempDir Path directory)
      throws IOException {
    var registry = new JobRegistry(directory);
    registry.recordUsage("without-threads", Path.class, false);
    assertThat(registry.listThreadOwners()).isEmpty();

    registry.recordUsage("with-threads", IOException.class, true);
    assertThat(registry.listThreadOwners()).containsExactly("with-threads");
    assertThat(registry.findSuspects(LIBRARY_TRACE)).isEmpty();
    assertThat(registry.findSuspects("\tat java.nio.file.Path.of(Path.java:1)"))
        .containsExactly("without-threads");
  }
}
