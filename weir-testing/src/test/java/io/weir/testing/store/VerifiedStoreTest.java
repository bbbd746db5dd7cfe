package io.weir.testing.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.store.DirectoryStore;
import io.weir.store.MemoryStore;
import io.weir.store.VerifiedStore;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A symbolic link stands for the mount of a directory store. */
class VerifiedStoreTest {
  private static final byte[] IDENTITY = {1};
  private static final ObjectContent CONTENT = ObjectContent.wrapBytes(new byte[1]);

  @TempDir Path directory;
  private VerifiedStore store;

  @BeforeEach
  void openStore() throws IOException {
    mountDirectory("shared");
    Files.write(directory.resolve("shared/identity"), IDENTITY);
    store = createStore(VerifiedStore.WriteCheck.ALWAYS);
    store.putObject("a", CONTENT);
  }

  @Test
  void reportsOutageUntilStoreIsMountedAgain() throws IOException {
    mountDirectory("empty");
    List<ThrowingCallable> operations =
        List.of(
            () -> store.putObject("b", CONTENT),
            () -> store.putIfAbsent("b", IDENTITY),
            () ->
                store.copyObject(
                    new DirectoryStore(directory.resolve("shared")), new ObjectInfo("a", 1), "b"),
            () -> store.readObject("a"),
            () -> store.readRange("a", 0, ByteBuffer.allocate(1)),
            () -> store.listObjects("", ""),
            () -> store.scanObjects("", _ -> {}),
            () -> store.deleteObjects(List.of("a")));
    for (ThrowingCallable operation : operations) {
      assertThatThrownBy(operation)
          .isExactlyInstanceOf(IOException.class)
          .hasMessageContaining("mount");
    }
    assertThat(directory.resolve("empty")).isEmptyDirectory();
    mountDirectory("shared");
    assertThat(store.putIfAbsent("b", IDENTITY)).isTrue();
  }

  @Test
  void failsWriteIfStoreIsUnmountedAfterTheFirstVerification() throws IOException {
    var source = new MemoryStore(() -> Files.deleteIfExists(directory.resolve("shared/identity")));
    source.putObject("a", CONTENT);
    Files.write(directory.resolve("shared/identity"), IDENTITY);
    assertThatThrownBy(
            () -> store.putObject("b", ObjectContent.wrapObject(source, new ObjectInfo("a", 1))))
        .hasMessageContaining("mount");
  }

  @Test
  void deletesNothingInAnotherClustersStoreAndStopsWriting() throws IOException {
    store = createStore(VerifiedStore.WriteCheck.AFTER_FAILURE);
    Files.write(directory.resolve("shared/identity"), new byte[] {2});
    assertThatThrownBy(() -> store.deleteObjects(List.of("a")))
        .isInstanceOf(VerifiedStore.ForeignStoreException.class);
    assertThatThrownBy(() -> store.putObject("b", CONTENT))
        .isInstanceOf(VerifiedStore.ForeignStoreException.class);
    assertThat(directory.resolve("shared/a")).exists();
    assertThat(directory.resolve("shared/b")).doesNotExist();
  }

  @Test
  void reportsOutageWhileACopyIsMounted() throws IOException {
    mountDirectory("copy");
    Files.copy(directory.resolve("shared/identity"), directory.resolve("copy/identity"));
    assertThatThrownBy(() -> store.putObject("b", CONTENT))
        .isExactlyInstanceOf(IOException.class)
        .hasMessageContaining("is a copy");
    assertThatThrownBy(() -> store.readObject("a")).hasMessageContaining("is a copy");
    assertThat(directory.resolve("copy/b")).doesNotExist();
    mountDirectory("shared");
    assertThat(store.putIfAbsent("b", IDENTITY)).isTrue();
  }

  @Test
  void copiesByHardLink() throws IOException {
    Path target = Files.createDirectory(directory.resolve("savepoint"));
    new DirectoryStore(target).copyObject(store, new ObjectInfo("a", 1), "a");
    assertThat(Files.isSameFile(target.resolve("a"), directory.resolve("shared/a"))).isTrue();
  }

  private VerifiedStore createStore(VerifiedStore.WriteCheck writeCheck) throws IOException {
    return new VerifiedStore(
        new DirectoryStore(directory.resolve("store")), "identity", IDENTITY, writeCheck);
  }

  private void mountDirectory(String name) throws IOException {
    Files.deleteIfExists(directory.resolve("store"));
    Files.createSymbolicLink(
        directory.resolve("store"), Files.createDirectories(directory.resolve(name)));
  }
}
