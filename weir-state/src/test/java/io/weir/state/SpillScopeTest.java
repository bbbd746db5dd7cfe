package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.SpillScope;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class SpillScopeTest {
  @TempDir Path directory;
  private JobStorage storage;

  @BeforeEach
  void openStorage() throws IOException {
    storage =
        new StateBackend(new MemoryStore(() -> {}), directory, 1 << 20, 0, new ManualScheduler())
            .openJob("job");
  }

  @Test
  void deletesOnlyTheSpillFilesOfAFailedConstructor() throws IOException {
    var random = new Random(0);
    Blob inherited = storage.createBlob(new byte[] {1});

    assertThatIOException()
        .isThrownBy(
            () ->
                SpillScope.callConstructor(
                    () -> {
                      inherited.spillBytes();
                      for (int index = 0; index < 20; index++) {
                        Blob blob = spillBlob(random.nextInt(300_000));
                        if (random.nextBoolean()) {
                          blob.releaseBlob();
                        }
                      }
                      throw new IOException("the restore has failed");
                    }));

    assertThat(inherited.readBytes()).containsExactly(1);
    inherited.releaseBlob();
    assertThat(listSpillFiles()).isEmpty();
  }

  @Test
  void leavesTheBlobsOfAFinishedConstructorToTheirOwner() throws IOException {
    Blob blob = SpillScope.callConstructor(() -> spillBlob(10));

    assertThat(listSpillFiles()).hasSize(1);
    assertThat(blob.readBytes()).hasSize(10);
    blob.releaseBlob();
    assertThat(listSpillFiles()).isEmpty();
  }

  private List<Path> listSpillFiles() throws IOException {
    try (Stream<Path> files = Files.walk(directory)) {
      return files.filter(file -> file.getFileName().toString().startsWith("spill-")).toList();
    }
  }

  private Blob spillBlob(int length) {
    Blob blob = storage.createBlob(new byte[length]);
    blob.spillBytes();
    return blob;
  }
}
