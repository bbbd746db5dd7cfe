package io.weir.testing.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectInfo;
import io.weir.api.store.ObjectStore;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.WritableByteChannel;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The tests that every {@link ObjectStore} must pass. Extend it in the store's own tests. */
public abstract class ObjectStoreContract {
  private @Nullable ObjectStore openedStore;

  /** Opens an empty store. */
  protected abstract ObjectStore openStore() throws IOException;

  @BeforeEach
  void setUpStore() throws IOException {
    openedStore = openStore();
  }

  @AfterEach
  void closeStore() throws IOException {
    getStore().close();
  }

  protected final ObjectStore getStore() {
    return requireNonNull(openedStore);
  }

  @Test
  void readsObjectsOfAnySize() throws IOException {
    for (int size : new int[] {0, 1, 70_000, 20_000_000}) {
      byte[] bytes = createBytes(size);
      putBytes("sizes/" + size, bytes);
      putBytes("sizes/" + size, bytes);
      assertThat(Arrays.mismatch(getStore().readObject("sizes/" + size), bytes)).isEqualTo(-1);
      assertThat(getStore().listObjects("sizes/" + size, ""))
          .containsExactly(new ObjectInfo("sizes/" + size, size));
    }
  }

  @Test
  void fillsOnlyTheRemainingSpaceOfTheTarget() throws IOException {
    byte[] bytes = createBytes(1_000_000);
    putBytes("object", bytes);
    for (ByteBuffer target :
        List.of(ByteBuffer.allocate(700_000), ByteBuffer.allocateDirect(700_000))) {
      getStore().readRange("object", 400_000, target.position(7).limit(600_007));
      assertThat(target.position()).isEqualTo(600_007);
      assertThat(target.limit()).isEqualTo(600_007);
      assertThat(target.position(7).mismatch(ByteBuffer.wrap(bytes, 400_000, 600_000)))
          .isEqualTo(-1);
    }
  }

  @Test
  void rejectsRangesPastTheEnd() throws IOException {
    putBytes("object", createBytes(100));
    for (long offset : new long[] {95, 100, 500}) {
      assertThatThrownBy(() -> getStore().readRange("object", offset, ByteBuffer.allocate(10)))
          .isInstanceOf(EOFException.class);
    }
  }

  @Test
  void copiesAnObjectThatOutlivesItsSource() throws IOException {
    putBytes("a/object", createBytes(70_000));
    getStore().copyObject(getStore(), new ObjectInfo("a/object", 70_000), "b/c/copy");
    getStore().deleteObjects(List.of("a/object"));
    assertThat(getStore().readObject("b/c/copy")).isEqualTo(createBytes(70_000));
  }

  @Test
  void reportsAbsentObjects() {
    assertThatThrownBy(() -> getStore().readObject("a/absent"))
        .isInstanceOf(NoSuchFileException.class);
    assertThatThrownBy(() -> getStore().readRange("a/absent", 0, ByteBuffer.allocate(1)))
        .isInstanceOf(NoSuchFileException.class);
  }

  @Test
  void findsOnlyAnObjectOfTheExactName() throws IOException {
    ObjectStore store = getStore();
    store.putObject("a/bc", ObjectContent.wrapBytes(new byte[0]));

    assertThat(store.hasObject("a/bc")).isTrue();
    assertThat(store.hasObject("a/b")).isFalse();
    assertThat(store.hasObject("b/bc")).isFalse();
  }

  @Test
  void listsByPrefixInNameOrder() throws IOException {
    for (String name : List.of("b/2", "a/x/1", "b/1", "b-c", "b/10", "c d+e")) {
      putBytes(name, createBytes(3));
    }
    assertThat(listNames("", "")).containsExactly("a/x/1", "b-c", "b/1", "b/10", "b/2", "c d+e");
    assertThat(listNames("b", "")).containsExactly("b-c", "b/1", "b/10", "b/2");
    assertThat(listNames("b/", "b/1")).containsExactly("b/10", "b/2");
    assertThat(listNames("b/", "b/11")).containsExactly("b/2");
    assertThat(listNames("b/1", "a")).containsExactly("b/1", "b/10");
    assertThat(listNames("b/", "c")).isEmpty();
    assertThat(listNames("absent/", "")).isEmpty();
    assertThat(listNames("b-c/", "")).isEmpty();
  }

  @Test
  void listsAndDeletesMoreThanOnePage() throws Exception {
    List<String> names = IntStream.range(1000, 2100).mapToObj(index -> "pages/" + index).toList();
    runConcurrently(names.size(), index -> getStore().putIfAbsent(names.get(index), new byte[1]));
    assertThat(listNames("pages/", "")).isEqualTo(names);
    getStore().deleteObjects(names.subList(1, names.size()));
    getStore().deleteObjects(List.of("absent/object"));
    getStore().deleteObjects(List.of());
    assertThat(listNames("", "")).containsExactly(names.getFirst());
  }

  @Test
  void scansEachObjectOnceWhileTheVisitorDeletes() throws Exception {
    List<String> names = IntStream.range(1000, 2100).mapToObj(index -> "scan/" + index).toList();
    runConcurrently(names.size(), index -> getStore().putIfAbsent(names.get(index), new byte[1]));
    putBytes("other", createBytes(1));
    var visited = new ArrayList<String>();
    getStore()
        .scanObjects(
            "scan/",
            object -> {
              visited.add(object.name());
              if (visited.size() % 100 == 0) {
                getStore().deleteObjects(visited.subList(visited.size() - 100, visited.size()));
              }
            });
    assertThat(visited).containsExactlyInAnyOrderElementsOf(names);
    assertThat(listNames("", "")).containsExactly("other");
  }

  @Test
  void keepsTheFirstOfConcurrentConditionalPuts() throws Exception {
    for (int round = 0; round < 4; round++) {
      String name = "rounds/" + round + "/record";
      List<Boolean> created =
          runConcurrently(8, index -> getStore().putIfAbsent(name, new byte[] {(byte) index}));
      assertThat(created).containsOnlyOnce(true);
      assertThat(getStore().readObject(name)).containsExactly(created.indexOf(true));
    }
  }

  @Test
  void putsWhileOtherObjectsOfThePrefixAreDeleted() throws Exception {
    List<Boolean> matches =
        runConcurrently(
            200,
            index -> {
              String name = "a/b/c/" + index;
              putBytes(name, createBytes(index));
              boolean equal = Arrays.equals(getStore().readObject(name), createBytes(index));
              getStore().deleteObjects(List.of(name));
              return equal;
            });
    assertThat(matches).containsOnly(true);
  }

  @Test
  void showsNothingOfAFailedPut() throws IOException {
    var content =
        new ObjectContent() {
          @Override
          public long getSizeBytes() {
            return 200;
          }

          @Override
          public void writeTo(WritableByteChannel channel) throws IOException {
            channel.write(ByteBuffer.allocate(100));
            assertThat(listNames("", "")).isEmpty();
            throw new IOException("injected");
          }
        };
    assertThatThrownBy(() -> getStore().putObject("a/object", content))
        .isInstanceOf(IOException.class);
    assertThat(listNames("", "")).isEmpty();
  }

  private interface IndexedCall {
    boolean runCall(int index) throws IOException;
  }

  private static List<Boolean> runConcurrently(int count, IndexedCall call) throws Exception {
    try (var executor = Executors.newFixedThreadPool(4)) {
      var results = new ArrayList<Boolean>();
      for (Future<Boolean> result :
          executor.invokeAll(
              IntStream.range(0, count)
                  .<Callable<Boolean>>mapToObj(index -> () -> call.runCall(index))
                  .toList())) {
        results.add(result.get());
      }
      return results;
    }
  }

  private void putBytes(String name, byte[] bytes) throws IOException {
    getStore().putObject(name, ObjectContent.wrapBytes(bytes));
  }

  private List<String> listNames(String prefix, String startAfter) throws IOException {
    return getStore().listObjects(prefix, startAfter).stream().map(ObjectInfo::name).toList();
  }

  private static byte[] createBytes(int size) {
    var bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    return bytes;
  }
}
