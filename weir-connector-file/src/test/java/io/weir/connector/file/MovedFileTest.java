package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.connector.file.ReadPrefix.Fingerprint;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class MovedFileTest {
  @TempDir Path directory;

  @Test
  void countsNoByteOrderMarkAsUnreadContent() throws IOException {
    String identity = new FinishedFile(0, "unknown", Fingerprint.EMPTY).formatText();
    var file = new TextFile(Files.writeString(directory.resolve("a.csv"), "\ufeff"), false);
    assertThat(FinishedFile.checkFile(0, file, identity).fingerprint().length()).isZero();

    Files.writeString(file.path, "\ufeffprice\n30\n");
    assertThatThrownBy(() -> FinishedFile.checkFile(0, file, identity))
        .hasMessageContaining("another path");
  }
}
