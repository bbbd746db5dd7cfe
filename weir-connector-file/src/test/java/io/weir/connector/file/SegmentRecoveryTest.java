package io.weir.connector.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.ChunkBuilder;
import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.testing.connector.SinkWriters;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.AbstractList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Visible output is neither overwritten nor repeated. */
class SegmentRecoveryTest {
  record Line(String text) {}

  private interface FileAction {
    void run() throws IOException;
  }

  /** Continues after the stored sequence, like a sink that inherits chunks or is added again. */
  private record Claim(boolean inherits) implements ShardClaim {
    @Override
    public long resolveSequence(@Nullable SinkProgress current, History history) {
      return Objects.requireNonNull(current).sequence();
    }

    @Override
    public boolean inheritsChunksOf(SinkProgress progress) {
      return inherits;
    }

    @Override
    public boolean mayHoldChunk(SinkProgress progress) {
      return inherits;
    }
  }

  @TempDir Path directory;
  private long segmentBytes = 1000;

  @Test
  void keepsTheRowsOfARestoredJobAfterATakeOver() throws IOException {
    openWriter(1, 1).publishChunks(createChunks("a"), 1);
    claimShard(2, 1, new Claim(true)).publishChunks(createChunks("inherited", "restored"), 3);
    ShardClaim takeOver =
        (_, history) -> Objects.requireNonNull(history.findProgress(1)).sequence();

    claimShard(1, 2, takeOver).publishChunks(createChunks("inherited", "original", "b"), 4);

    assertThat(readSegments())
        .containsExactly("text\na\ninherited\nrestored\n", "text\noriginal\nb\n");
  }

  /** The claim stands for a savepoint that ends with chunk 1, and whose job was resumed. */
  @Test
  void submitsTheChunkOfAnInterruptedWriteToTheClaim() throws IOException {
    openWriter(1, 1).publishChunks(createChunks("a"), 1);
    ShardClaim savepoint =
        (current, _) -> {
          if (Objects.requireNonNull(current).sequence() > 1) {
            throw new IllegalStateException("refused sequence=" + current.sequence());
          }
          return 1;
        };
    claimShard(1, 2, savepoint).close();

    Files.writeString(listSegments().getLast(), "b\n", StandardOpenOption.APPEND);

    assertThatThrownBy(() -> claimShard(2, 1, savepoint)).hasMessage("refused sequence=2");
  }

  /** The writer is paused before one chunk of a publication, and might be past its claim check. */
  @Test
  void submitsTheLastChunkOfAStartedPublicationToTheClaim() throws IOException {
    var random = new Random(1);
    long publishedSequence = 0;
    for (int attempt = 1; attempt <= 20; attempt++) {
      int chunkCount = 1 + random.nextInt(4);
      long lastSequence = publishedSequence + chunkCount;
      long savepointSequence = publishedSequence + random.nextInt(chunkCount);
      ShardClaim savepoint =
          (current, _) -> {
            long sequence = Objects.requireNonNull(current).sequence();
            if (sequence > savepointSequence) {
              throw new IllegalStateException("refused sequence=" + sequence);
            }
            return sequence;
          };
      List<byte[]> chunks =
          interruptChunks(
              createChunks(Collections.nCopies(chunkCount, "row").toArray(String[]::new)),
              random.nextInt(chunkCount),
              () ->
                  assertThatThrownBy(() -> claimShard(2, 1, savepoint))
                      .hasMessage("refused sequence=" + lastSequence));
      openWriter(1, attempt).publishChunks(chunks, lastSequence);
      publishedSequence = lastSequence;
    }

    assertThat(claimShard(2, 1, new Claim(false)).getPublishedSequence())
        .isEqualTo(publishedSequence);
    assertThat(directory.resolve(".progress")).isDirectoryNotContaining("glob:**/intent@*");
  }

  /** Job 2 continues a savepoint of job 1, and job 3 is a second restore. */
  @Test
  void keepsTheOwnerThatPublishesDuringTheClaimOfAnotherJob() throws IOException {
    openWriter(1, 1).publishChunks(createChunks("a"), 1);
    SinkWriter owner = claimShard(2, 1, new Claim(false));
    ShardClaim interrupted = interruptClaim(() -> owner.publishChunks(createChunks("b"), 2));

    assertThatThrownBy(() -> claimShard(3, 1, interrupted)).isInstanceOf(IOException.class);

    assertThat(claimShard(3, 1, new Claim(false)).getPublishedSequence()).isEqualTo(2);
  }

  @Test
  void failsAClaimDuringWhichAnotherJobHasWrittenRows() throws IOException {
    openWriter(1, 1).publishChunks(createChunks("a"), 1);
    ShardClaim interrupted =
        interruptClaim(
            () -> Files.writeString(listSegments().getLast(), "b\n", StandardOpenOption.APPEND));

    assertThatThrownBy(() -> claimShard(2, 1, interrupted)).isInstanceOf(IOException.class);
  }

  @Test
  void startsASegmentForASinkThatIsAddedAgain() throws IOException {
    openWriter(1, 1).publishChunks(createChunks("a"), 1);
    Files.writeString(listSegments().getLast(), "dropped\nto", StandardOpenOption.APPEND);

    claimShard(1, 2, new Claim(false));
    openWriter(1, 3).publishChunks(createChunks("dropped", "today"), 3);

    assertThat(readSegments()).containsExactly("text\na\ndropped\nto", "text\ndropped\ntoday\n");
  }

  @Test
  void fillsTheZerosThatAPowerLossLeft() throws IOException {
    openWriter(1, 1).publishChunks(createChunks("a"), 1);
    Files.writeString(listSegments().getLast(), "b\n\0\0d", StandardOpenOption.APPEND);

    openWriter(1, 2).publishChunks(createChunks("b", "c", "d"), 4);

    assertThat(readSegments()).containsExactly("text\na\nb\nc\nd\n");
  }

  @Test
  void repeatsNothingIfEarlierSegmentsAreMovedAfterEachCrash() throws IOException {
    segmentBytes = 12;
    var random = new Random(1);
    String[] lines = IntStream.range(0, 60).mapToObj(Integer::toString).toArray(String[]::new);
    List<byte[]> chunks = createChunks(lines);
    var moved = new ArrayList<String>();
    for (int attempt = 1; attempt <= 12; attempt++) {
      SinkWriter writer = openWriter(1, attempt);
      List<byte[]> rest = chunks.subList((int) writer.getPublishedSequence(), chunks.size());
      List<byte[]> interrupted =
          interruptChunks(
              rest,
              random.nextInt(8),
              () -> {
                throw new IOException("crash");
              });
      assertThatThrownBy(() -> writer.publishChunks(interrupted, 60)).hasMessageContaining("crash");
      moved.addAll(moveEarlierSegments());
    }
    SinkWriter writer = openWriter(1, 99);
    writer.publishChunks(chunks.subList((int) writer.getPublishedSequence(), 60), 60);

    moved.addAll(readSegments());
    assertThat(moved.stream().flatMap(segment -> segment.lines().skip(1))).containsExactly(lines);
  }

  @Test
  void letsNoPausedWriterRecreateAMovedSegment() throws IOException {
    segmentBytes = 1;
    List<byte[]> chunks = createChunks("a", "b");
    SinkWriter paused = openWriter(1, 1);
    FileAction replacement =
        () -> {
          openWriter(1, 2).publishChunks(chunks, 2);
          moveEarlierSegments();
        };

    assertThatThrownBy(() -> paused.publishChunks(interruptChunks(chunks, 0, replacement), 2))
        .isInstanceOf(IOException.class);

    assertThat(readSegments()).containsExactly("text\nb\n");
    assertThat(directory.resolve(".progress").toFile().list()).hasSize(1);
  }

  @Test
  void failsAClaimDuringWhichAnotherWriterHasPublished() throws IOException {
    ShardClaim paused =
        (_, _) -> {
          openWriter(1, 2).publishChunks(createChunks("a"), 1);
          return 0;
        };

    assertThatThrownBy(() -> claimShard(1, 1, paused)).isInstanceOf(IOException.class);
    assertThat(openWriter(1, 2).getPublishedSequence()).isOne();
  }

  /** Earlier releases created segments before they stored the progress. */
  @Test
  void namesTheRepairIfASegmentBeyondTheProgressWasMoved() throws IOException {
    segmentBytes = 1;
    openWriter(1, 1).publishChunks(createChunks("a"), 1);
    Files.writeString(directory.resolve("output-1-0-000003.csv"), "text\nc\n");

    assertThatThrownBy(() -> openWriter(1, 2).publishChunks(createChunks("b", "c"), 3))
        .hasMessageContainingAll("output-1-0-000002.csv is missing", "reset-sink");
  }

  /** Runs {@code action} after the sink has read the progress. */
  private static ShardClaim interruptClaim(FileAction action) {
    return new ShardClaim() {
      @Override
      public long resolveSequence(@Nullable SinkProgress current, History history) {
        return Objects.requireNonNull(current).sequence();
      }

      @Override
      public String createMetadata() throws IOException {
        action.run();
        return "";
      }
    };
  }

  /** Runs {@code action} when the writer gets the chunk at {@code actionIndex}. */
  private static List<byte[]> interruptChunks(
      List<byte[]> chunks, int actionIndex, FileAction action) {
    return new AbstractList<>() {
      @Override
      public byte[] get(int index) {
        try {
          if (index == actionIndex) {
            action.run();
          }
        } catch (IOException exception) {
          throw new UncheckedIOException(exception);
        }
        return chunks.get(index);
      }

      @Override
      public int size() {
        return chunks.size();
      }
    };
  }

  private FileSink<Line> createSink() {
    return FileSink.of(directory, FileFormat.ofCsv(Line.class)).withSegmentBytes(segmentBytes);
  }

  private List<byte[]> createChunks(String... lines) {
    ChunkBuilder builder = createSink().createChunkBuilder(1);
    var chunks = new ArrayList<byte[]>();
    for (String line : lines) {
      byte[] bytes = (line + "\n").getBytes(StandardCharsets.UTF_8);
      builder.addRecord(bytes, 0, bytes.length);
      chunks.add(builder.finishChunk());
    }
    return chunks;
  }

  private SinkWriter openWriter(long jobSequence, int attempt) throws IOException {
    return SinkWriters.openWriter(createSink(), createContext(jobSequence, attempt), 0);
  }

  private SinkWriter claimShard(long jobSequence, int attempt, ShardClaim claim)
      throws IOException {
    return createSink().claimShard(createContext(jobSequence, attempt), 0, claim);
  }

  private static ConnectorContext createContext(long jobSequence, int attempt) {
    return new ConnectorContext("job", "job-" + jobSequence, jobSequence, attempt, "output", 0);
  }

  /** Deletes all segments but the newest, and returns their contents. */
  private List<String> moveEarlierSegments() throws IOException {
    List<String> contents = readSegments();
    int count = Math.max(0, contents.size() - 1);
    for (Path file : listSegments().subList(0, count)) {
      Files.delete(file);
    }
    return contents.subList(0, count);
  }

  private List<Path> listSegments() throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      return files.filter(Files::isRegularFile).sorted().toList();
    }
  }

  private List<String> readSegments() throws IOException {
    var contents = new ArrayList<String>();
    for (Path file : listSegments()) {
      contents.add(Files.readString(file));
    }
    return contents;
  }
}
