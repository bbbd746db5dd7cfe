package io.weir.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import io.weir.api.io.ByteReader;
import io.weir.api.store.ObjectContent;
import io.weir.api.store.ObjectStore;
import io.weir.protocol.concurrent.ThreadScheduler;
import io.weir.protocol.job.StoreLayout;
import io.weir.state.checkpoint.CheckpointOverflow;
import io.weir.state.checkpoint.JobStorage;
import io.weir.state.checkpoint.StateBackend;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Objects that several workers share, and repeated writes. */
final class CheckpointWriteTest {
  private static final String JOB_ID = "job";

  @TempDir Path directory;
  private final AtomicInteger stripeWriteCount = new AtomicInteger();
  private boolean failing;
  private Runnable requestListener = () -> {};
  private final MemoryStore store =
      new MemoryStore(
          () -> {
            requestListener.run();
            if (failing) {
              throw new IOException("injected");
            }
          });

  @Test
  void readsAStoredBlobFromItsKeptSpillFile() throws IOException {
    JobStorage storage = openStorage();
    Blob kept = createBlob(storage, "kept");
    Blob evicted = createBlob(storage, "evicted");
    kept.keepSpillFile();
    kept.spillBytes();
    evicted.spillBytes();
    CheckpointPart part = storage.createPart(1, 0, createSnapshots(0, kept, evicted));
    part.markStored(storage.writeParts(1, 0, List.of(part.toBytes())).getFirst());
    failing = true;

    assertThat(evicted.isLocal()).isFalse();
    assertThat(kept.isLocal()).isTrue();
    assertThat(kept.readBytes()).asString().isEqualTo("kept");
  }

  @Test
  void mergesPartsAndRefersToThemFromALaterCheckpoint() throws IOException {
    JobStorage first = openStorage();
    JobStorage second = openStorage();
    Blob shared = createBlob(second, "shared");
    List<CheckpointPart> parts =
        List.of(
            first.createPart(1, 0, createSnapshots(0, createBlob(first, "first"))),
            second.createPart(1, 0, createSnapshots(1, shared)));
    List<Long> displacements =
        first.writeParts(1, 0, List.of(parts.get(0).toBytes(), parts.get(1).toBytes()));
    parts.get(1).markStored(displacements.get(1));
    assertThat(readBlobs(1)).containsExactly("first", "shared");

    CheckpointPart later =
        second.createPart(2, 0, createSnapshots(1, shared, createBlob(second, "new")));
    assertThat(later.toBytes()).asString().contains("new").doesNotContain("shared");
    assertThat(readIndexOffset(later) - readIndexOffset(second.createPart(2, 0, List.of())))
        .as("the bytes of the part's blobs")
        .isEqualTo("new".length());
    first.writeParts(
        2,
        0,
        List.of(
            first.createPart(2, 0, createSnapshots(0, createBlob(first, "other"))).toBytes(),
            later.toBytes()));
    first.collectGarbage(2, 1);
    assertThat(readBlobs(2)).containsExactly("other", "shared", "new");
  }

  @Test
  void readsTheBlobsOfASmallObjectWithItsIndex() throws IOException {
    JobStorage storage = openStorage();
    storage.writeCheckpoint(
        1, 0, createSnapshots(0, createBlob(storage, "first"), createBlob(storage, "second")));
    var requestCount = new AtomicInteger();
    requestListener = requestCount::incrementAndGet;
    var _ = store.readObject(StoreLayout.getCheckpointObject(JOB_ID, 1, 0));
    int countPerRequest = requestCount.getAndSet(0);

    assertThat(readBlobs(1)).containsExactly("first", "second");
    assertThat(requestCount).hasValue(2 * countPerRequest);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4})
  void readsAdjacentSmallBlobsTogetherInAnyInterleaving(int seed) throws IOException {
    var random = new Random(seed);
    JobStorage storage = openStorage();
    var texts = new ArrayList<String>();
    for (int index = 0; index < 2000; index++) {
      texts.add(index + "-" + "x".repeat(random.nextInt(400)));
    }
    Blob[] written = texts.stream().map(text -> createBlob(storage, text)).toArray(Blob[]::new);
    storage.writeCheckpoint(1, 0, createSnapshots(0, written));
    String name = StoreLayout.getCheckpointObject(JOB_ID, 1, 0);
    var requestCount = new AtomicInteger();
    requestListener = requestCount::incrementAndGet;
    byte[] content = store.readObject(name).clone();
    int countPerRequest = requestCount.get();
    int damagedIndex = 1000 + random.nextInt(1000);
    content[new String(content, StandardCharsets.ISO_8859_1).indexOf(texts.get(damagedIndex))]++;
    store.deleteObjects(List.of(name));
    store.putObject(name, ObjectContent.wrapBytes(content));
    List<Blob> blobs = openStorage(16 << 20).readCheckpoint(1, 0).getFirst().blobs();
    requestCount.set(0);

    int channelCount = 1 << seed;
    int frameCount = texts.size() / channelCount;
    for (int step = 0; step < texts.size(); step++) {
      int index = step % channelCount * frameCount + step / channelCount;
      if (index == damagedIndex) {
        assertThatThrownBy(blobs.get(index)::readBytes).hasMessageContaining("checksum");
      } else {
        assertThat(blobs.get(index).readBytes()).asString().isEqualTo(texts.get(index));
      }
    }
    assertThat(requestCount.get() / countPerRequest).isLessThan(texts.size() / 20);
  }

  @Test
  void refusesOnlyTheDamagedBlobOfASmallObject() throws IOException {
    JobStorage storage = openStorage();
    storage.writeCheckpoint(
        1, 0, createSnapshots(0, createBlob(storage, "first"), createBlob(storage, "second")));
    String name = StoreLayout.getCheckpointObject(JOB_ID, 1, 0);
    byte[] content = store.readObject(name).clone();
    content[new String(content, StandardCharsets.ISO_8859_1).indexOf("second")]++;
    store.deleteObjects(List.of(name));
    store.putObject(name, ObjectContent.wrapBytes(content));

    List<Blob> blobs = openStorage().readCheckpoint(1, 0).getFirst().blobs();

    assertThat(blobs.getFirst().readBytes()).asString().isEqualTo("first");
    assertThatThrownBy(blobs.getLast()::readBytes).hasMessageContaining("is corrupt");
  }

  /** The other attempt is an abandoned one, or a successor that may have restored the object. */
  @ParameterizedTest
  @ValueSource(longs = {1, 3})
  void repeatsTheBytesOfAFailedWriteAfterAnotherAttemptsWrite(long otherCheckpointId)
      throws IOException {
    JobStorage storage = openStorage();
    Blob shared = createBlob(storage, "shared");
    List<TaskSnapshot> snapshots = createSnapshots(0, shared, createBlob(storage, "new"));
    byte[] expected = storage.createPart(2, 0, snapshots).toBytes();
    CheckpointOverflow overflow =
        storage.planOverflow(
            2,
            snapshots,
            new CheckpointOverflow.Limits(index -> index + 1, Long.MAX_VALUE, 1 << 20));
    failing = true;
    assertThatIOException().isThrownBy(() -> overflow.writeCheckpoint(0));
    failing = false;
    storage.writeCheckpoint(otherCheckpointId, 0, createSnapshots(0, shared));
    overflow.writeCheckpoint(0);
    assertThat(store.readObject(StoreLayout.getCheckpointObject(JOB_ID, 2, 0))).isEqualTo(expected);
  }

  @ParameterizedTest
  @CsvSource({"0, 0", "30, 0", "31, 4", "160, 16", "480, 16", "1000, 25"})
  void writesEachStripeOnceDespiteFailures(int blobCount, int expectedStripeCount)
      throws IOException {
    List<String> expected = IntStream.range(0, blobCount).mapToObj("%010d"::formatted).toList();
    var stripedStore =
        (ObjectStore)
            Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {ObjectStore.class},
                this::invokeStripedStore);
    try (var scheduler = new ThreadScheduler("stripes", 1)) {
      JobStorage storage =
          new StateBackend(stripedStore, directory, 1 << 20, scheduler).openJob(JOB_ID);
      List<TaskSnapshot> snapshots =
          createSnapshots(
              0, expected.stream().map(text -> createBlob(storage, text)).toArray(Blob[]::new));
      CheckpointOverflow overflow =
          storage.planOverflow(
              1,
              snapshots,
              new CheckpointOverflow.Limits(index -> index + 1, Long.MAX_VALUE, 1 << 20));
      while (catchIOException(overflow::writeStripes) != null) {
        assertThat(stripeWriteCount).hasValueLessThan(2 * expectedStripeCount);
      }
      assertThat(stripeWriteCount.get() - stripeWriteCount.get() / 3)
          .isEqualTo(expectedStripeCount);
      storage.writeCheckpoint(1, 0, snapshots);
      storage.collectGarbage(1, 1);
      assertThat(store.listObjects("", "")).hasSize(expectedStripeCount + 1);
      assertThat(readBlobs(1)).isEqualTo(expected);

      storage.writeCheckpoint(2, 0, createSnapshots(0));
      storage.collectGarbage(2, 1);
      assertThat(store.listObjects("", "")).hasSize(1);
    }
  }

  @Test
  void refersToABlobThatAnotherThreadIsReading() throws IOException {
    JobStorage storage = openStorage();
    storage.writeCheckpoint(1, 0, createSnapshots(0, createBlob(storage, "delta")));
    List<TaskSnapshot> restored = storage.readCheckpoint(1, 0);
    requestListener =
        () ->
            assertThat(CompletableFuture.supplyAsync(() -> storage.createPart(2, 0, restored)))
                .succeedsWithin(Duration.ofMinutes(1));
    assertThat(restored.getFirst().blobs().getFirst().readBytes()).asString().isEqualTo("delta");
  }

  /** Delegates to {@code store}, with stripes of 100 bytes. Every third write of a stripe fails. */
  private Object invokeStripedStore(Object proxy, Method method, Object[] arguments)
      throws Throwable {
    if (method.getName().equals("putObject")
        && StoreLayout.parseLastNumber((String) arguments[0]) > 0
        && stripeWriteCount.incrementAndGet() % 3 == 0) {
      throw new IOException("injected");
    }
    try {
      return switch (method.getName()) {
        case "getStripeBytes" -> 100;
        case "unwrapStore" -> proxy;
        default -> method.invoke(store, arguments);
      };
    } catch (InvocationTargetException exception) {
      throw exception.getCause();
    }
  }

  /** The offset follows the format version in the header, and the index follows the blobs. */
  private static long readIndexOffset(CheckpointPart part) throws IOException {
    var header = new ByteReader(part.toBytes());
    var _ = header.readInt();
    return header.readLong();
  }

  private JobStorage openStorage() throws IOException {
    return openStorage(1 << 20);
  }

  private JobStorage openStorage(long memoryBytes) throws IOException {
    return new StateBackend(
            store, Files.createTempDirectory(directory, null), memoryBytes, new ManualScheduler())
        .openJob(JOB_ID);
  }

  private List<String> readBlobs(long checkpointId) throws IOException {
    return openStorage().readCheckpoint(checkpointId, 0).stream()
        .flatMap(snapshot -> snapshot.blobs().stream())
        .map(blob -> new String(blob.readBytes(), StandardCharsets.UTF_8))
        .toList();
  }

  private static Blob createBlob(JobStorage storage, String text) {
    return storage.createBlob(text.getBytes(StandardCharsets.UTF_8));
  }

  private static List<TaskSnapshot> createSnapshots(int taskIndex, Blob... blobs) {
    return List.of(new TaskSnapshot(0, taskIndex, new byte[0], Arrays.asList(blobs), null));
  }
}
