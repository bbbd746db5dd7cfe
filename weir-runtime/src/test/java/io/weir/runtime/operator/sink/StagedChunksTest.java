package io.weir.runtime.operator.sink;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;

import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class StagedChunksTest {
  private static final long MEMORY_BYTES = 256 * 1024;

  private static final class CountedBlob implements Blob {
    private final byte[] bytes;
    private int referenceCount = 1;
    private boolean spilled;

    CountedBlob(byte[] bytes) {
      this.bytes = bytes;
    }

    @Override
    public int getLength() {
      return bytes.length;
    }

    @Override
    public byte[] readBytes() {
      assertThat(referenceCount).isPositive();
      return bytes;
    }

    @Override
    public void spillBytes() {
      spilled = true;
    }

    @Override
    public void retainBlob() {
      referenceCount++;
    }

    @Override
    public void releaseBlob() {
      referenceCount--;
    }
  }

  private final List<CountedBlob> blobs = new ArrayList<>();
  private final InvocationHandler createBlob =
      (_, _, arguments) -> {
        blobs.add(new CountedBlob((byte[]) arguments[0]));
        return blobs.getLast();
      };
  private final JobStorage storage = createStub(JobStorage.class, Map.of("createBlob", createBlob));
  private StagedChunks staged = createQueue(0, List.of());

  @ParameterizedTest
  @ValueSource(ints = {3, Integer.MAX_VALUE})
  void costsInProportionToTheOutputOfAnOutage(int checkpointsPerAttempt) {
    int chunkCount = 20_000;
    int chunkBytes = 30;
    for (int index = 1; index <= chunkCount; index++) {
      staged.addChunk(new byte[chunkBytes]);
      assertThat(staged.takeSnapshot().size()).isLessThan(200);
      if (index % checkpointsPerAttempt == 0) {
        restartAttempt();
      }
    }

    assertThat(blobs.stream().mapToLong(Blob::getLength).sum())
        .as("the bytes written")
        .isLessThan(8L * chunkCount * chunkBytes);
    assertThat(
            blobs.stream()
                .filter(blob -> blob.referenceCount > 0 && !blob.spilled)
                .mapToLong(Blob::getLength)
                .sum())
        .isLessThanOrEqualTo(MEMORY_BYTES);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void returnsEachChunkOnceAndReleasesEachBlob(long seed) {
    var random = new Random(seed);
    var expected = new ArrayList<byte[]>();
    while (expected.size() < 3000 || staged.getReleasedSequence() < expected.size()) {
      int action = random.nextInt(300);
      if (action == 0) {
        restartAttempt();
      } else if (action < 3) {
        int start = (int) staged.getReleasedSequence();
        ChunkRange range =
            staged.retainRange(random.nextInt(start, expected.size() + 1), 1 << random.nextInt(20));
        assertThat(range.readChunksAfter(start).toArray())
            .isEqualTo(expected.subList(start, (int) range.lastSequence()).toArray());
        range.releaseBlobs();
        staged.releaseChunks(range.lastSequence());
      } else if (expected.size() < 3000) {
        expected.add(new byte[random.nextInt(1 << random.nextInt(14))]);
        random.nextBytes(expected.getLast());
        staged.addChunk(expected.getLast());
        var _ = staged.takeSnapshot();
      }
    }

    assertThat(blobs)
        .hasSizeGreaterThan(expected.size())
        .allMatch(blob -> blob.referenceCount == 0);
    assertThat(staged.getByteCount()).isZero();
  }

  @Test
  void mergesTheChunksOfABurstBeforeTheirFirstSnapshot() {
    List<byte[]> expected = IntStream.range(0, 1000).mapToObj(byte[]::new).toList();
    expected.forEach(staged::addChunk);
    List<ChunkPack> packs = staged.takeSnapshot();
    assertThat(packs).hasSize(8);
    assertThat(staged.takeSnapshot()).isEqualTo(packs);
    assertThat(staged.retainRange(1000, Long.MAX_VALUE).readChunksAfter(0).toArray())
        .isEqualTo(expected.toArray());
  }

  private void restartAttempt() {
    List<ChunkPack> packs = staged.takeSnapshot();
    packs.forEach(pack -> pack.blob().spillBytes());
    staged = createQueue(staged.getReleasedSequence(), packs);
  }

  private StagedChunks createQueue(long releasedSequence, List<ChunkPack> packs) {
    return new StagedChunks(storage, () -> MEMORY_BYTES, releasedSequence, packs);
  }
}
