package io.weir.testing.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import io.weir.store.DirectoryStore;
import io.weir.store.ObjectStores;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryStoreTest extends ObjectStoreContract {
  @TempDir Path root;

  @Override
  protected ObjectStore openStore() throws IOException {
    return ObjectStores.openStore(root.toUri().toString());
  }

  @Test
  void keepsATemporaryFileOfAFileSystemWhoseClockIsBehind() throws IOException {
    Path temporary = Files.createFile(root.resolve(".writing-recent"));
    var fileSystemTime = FileTime.from(Instant.now().minus(Duration.ofHours(1)));
    Files.setLastModifiedTime(temporary, fileSystemTime);
    Files.setLastModifiedTime(root, fileSystemTime);
    assertThat(getStore().listObjects("", "")).isEmpty();
    assertThat(temporary).exists();
  }

  @Test
  void keepsASymbolicLinkToADirectoryWithObjects(@TempDir Path volume) throws IOException {
    Files.createSymbolicLink(root.resolve("jobs"), volume);
    getStore().putIfAbsent("jobs/a/object", new byte[1]);
    getStore().putIfAbsent("jobs/b/object", new byte[1]);
    getStore().deleteObjects(List.of("jobs/a/object"));
    assertThat(getStore().readObject("jobs/b/object")).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {-1, 0, 1, 4096, 2_097_151, 3_000_001})
  void storesEveryByteOfAnObjectAroundTheSizeForDirectWrites(int excessBytes) throws IOException {
    var random = new Random(excessBytes);
    var bytes = new byte[(4 << 20) + excessBytes];
    random.nextBytes(bytes);
    var content =
        new ObjectContent() {
          @Override
          public long getSizeBytes() {
            return bytes.length;
          }

          @Override
          public void writeTo(WritableByteChannel channel) throws IOException {
            for (int offset = 0; offset < bytes.length; ) {
              int length = Math.min(bytes.length - offset, random.nextInt(1 << random.nextInt(23)));
              offset += channel.write(ByteBuffer.wrap(bytes, offset, length));
            }
          }
        };

    getStore().putObject("a", content);

    assertThat(Arrays.mismatch(getStore().readObject("a"), bytes)).isEqualTo(-1);
  }

  @Test
  void keepsOtherUsersOutOfWrittenAndLinkedObjects(@TempDir Path source) throws IOException {
    Files.setPosixFilePermissions(
        Files.write(source.resolve("old"), new byte[1]),
        PosixFilePermissions.fromString("rw-r--r--"));
    getStore().copyObject(new DirectoryStore(source), new ObjectInfo("old", 1), "a/linked");
    getStore().putIfAbsent("a/created", new byte[1]);
    getStore().putObject("a/written", ObjectContent.wrapBytes(new byte[1]));
    assertThat(Files.getPosixFilePermissions(root.resolve("a")))
        .isEqualTo(PosixFilePermissions.fromString("rwx------"));
    for (String name : List.of("a/linked", "a/created", "a/written")) {
      assertThat(Files.getPosixFilePermissions(root.resolve(name)))
          .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }
  }

  @Test
  void removesEmptyDirectories() throws IOException {
    getStore().putIfAbsent("a/b/c", new byte[1]);
    getStore().deleteObjects(List.of("a/b/c"));
    assertThat(root).isEmptyDirectory();
  }

  @Test
  void removesAbandonedTemporaryFiles() throws IOException {
    Path abandoned =
        Files.setLastModifiedTime(
            Files.createFile(root.resolve(".writing-1")), FileTime.fromMillis(0));
    Path active = Files.createFile(root.resolve(".writing-2"));
    assertThat(getStore().listObjects("", "")).isEmpty();
    assertThat(abandoned).doesNotExist();
    assertThat(active).exists();
  }

  @Test
  void reportsAMissingRootAsAnOutageAndNotAsAnAbsentObject() throws IOException {
    Files.delete(root);
    assertThatThrownBy(() -> getStore().readObject("a")).isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> getStore().readRange("a", 0, ByteBuffer.allocate(1)))
        .isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> getStore().listObjects("", "")).isExactlyInstanceOf(IOException.class);
    assertThatThrownBy(() -> getStore().putIfAbsent("a/b", new byte[1]))
        .isExactlyInstanceOf(IOException.class);
    assertThat(root).doesNotExist();
  }

  @Test
  void rejectsNamesOutsideTheRoot() throws IOException {
    var store = new DirectoryStore(Files.createDirectory(root.resolve("store")));
    assertThatThrownBy(() -> store.putIfAbsent("../a", new byte[1]))
        .hasMessageContaining("outside the store");
    assertThatThrownBy(() -> store.listObjects("../", ""))
        .hasMessageContaining("outside the store");
  }
}
