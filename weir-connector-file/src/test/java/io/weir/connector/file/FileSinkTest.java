package io.weir.connector.file;

import static io.weir.testing.connector.Sample.createSamples;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkProgress;
import io.weir.api.connector.SinkWriter;
import io.weir.codec.json.JsonNaming;
import io.weir.testing.connector.RecordingOutput;
import io.weir.testing.connector.Sample;
import io.weir.testing.connector.SinkContract;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(strings = {"csv", "jsonl"})
class FileSinkTest extends SinkContract {
  record Note(String text, double amount) {}

  private static final class InheritingClaim implements ShardClaim {
    @Override
    public long resolveSequence(@Nullable SinkProgress current, History history) {
      return 0;
    }

    @Override
    public boolean inheritsChunksOf(SinkProgress progress) {
      return true;
    }
  }

  private record RecordingClaim(String metadata, List<SinkProgress> offered) implements ShardClaim {
    @Override
    public long resolveSequence(@Nullable SinkProgress current, History history) {
      if (current == null) {
        return 0;
      }
      offered.add(current);
      return current.sequence();
    }

    @Override
    public String createMetadata() {
      return metadata;
    }
  }

  @Parameter String extension;
  @TempDir Path directory;

  @Override
  protected Sink<Sample> createSink(int shardCount) {
    return FileSink.of(directory, getFormat())
        .withShards(shardCount, Sample::key)
        .withSegmentBytes(10_000);
  }

  @Override
  protected List<Sample> readOutput() throws IOException {
    if (directory.toFile().list().length == 1) {
      return List.of();
    }
    RecordingOutput<Sample> output = TestFiles.readFiles(directory, getFormat());
    assertThat(output.errors).isEmpty();
    return output.listValues();
  }

  @Override
  protected void deleteProgress() throws IOException {
    for (File file : directory.resolve(".progress").toFile().listFiles()) {
      Files.delete(file.toPath());
    }
  }

  /** Job 2 continues a savepoint of job 1. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void completesAWriteThatACrashInterrupted(long jobSequence) throws Exception {
    Sink<Sample> sink = createSink(1);
    byte[] second = createChunk(sink, createSamples(10, 20));
    openWriter(sink, 1, 1, 0).publishChunks(List.of(createChunk(sink, createSamples(0, 10))), 1);
    int headerLength = createChunk(sink, List.of()).length;
    Files.write(
        getSegment(1),
        Arrays.copyOfRange(second, headerLength, headerLength + 33),
        StandardOpenOption.APPEND);
    if (jobSequence == 2) {
      claimShard(sink, 2, 1, new InheritingClaim());
    }
    openWriter(sink, jobSequence, 2, 0).publishChunks(List.of(second), jobSequence == 2 ? 1 : 2);
    assertOutput(createSamples(0, 20));
    // A second job adds its progress file and its owner marker.
    assertThat(directory.resolve(".progress").toFile().list()).hasSize(jobSequence == 1 ? 1 : 3);
  }

  /** Attempt 1 has published while attempt 2 created its file, whose claim is now repeated. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void pairsEachAttemptWithItsOwnMetadata(int chunkCount) throws Exception {
    Sink<Sample> sink = createSink(1);
    SinkWriter first = claimShard(sink, 1, 1, new RecordingClaim("first", new ArrayList<>()));
    if (chunkCount > 0) {
      first.publishChunks(List.of(createChunk(sink, createSamples(0, 10))), 1);
    }
    Path file = directory.resolve(".progress").toFile().listFiles()[0].toPath();
    Path second = file.resolveSibling(file.getFileName().toString().replaceFirst("@1@", "@2@"));
    new ShardProgress(0, 0, 0, 0).writeTo(Files.createFile(second), "second");

    var offered = new ArrayList<SinkProgress>();
    claimShard(sink, 1, 2, new RecordingClaim("second", offered));

    assertThat(offered)
        .containsExactly(
            chunkCount == 0
                ? new SinkProgress(1, 2, 0, "second")
                : new SinkProgress(1, 1, 1, "first"));
  }

  /** Each job displaces the previous one, and the next claim is that of any job. */
  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4})
  void offersNoFormerProgressAsTheLatestAfterTheLossOfAnyFile(int jobCount) throws Exception {
    Sink<Sample> sink = createSink(1);
    for (int job = 1; job <= jobCount; job++) {
      openWriter(sink, job, 1, 0)
          .publishChunks(List.of(createChunk(sink, createSamples(0, 10))), 1);
    }
    for (File file : directory.resolve(".progress").toFile().listFiles()) {
      byte[] bytes = Files.readAllBytes(file.toPath());
      Files.delete(file.toPath());
      for (long job = 1; job <= jobCount + 1; job++) {
        long claimant = job;
        ShardClaim claim =
            (current, history) -> {
              boolean absent = current == null && history.findProgress(1) == null;
              throw new IllegalStateException(
                  "ownerIsKnown="
                      + (absent || (current != null && current.jobSequence() == jobCount)));
            };
        assertThatThrownBy(() -> claimShard(sink, claimant, 2, claim), "%s", file.getName())
            .hasMessage("ownerIsKnown=true");
      }
      Files.write(file.toPath(), bytes);
    }
  }

  @Test
  void writesTheRecordsOfAnyKeyToEachUnorderedShard() throws Exception {
    Sink<Sample> sink = FileSink.of(directory, getFormat()).withUnorderedShards(2);

    openWriter(sink, 1, 1, 0).publishChunks(List.of(createChunk(sink, createSamples(0, 10))), 1);
    openWriter(sink, 1, 1, 1).publishChunks(List.of(createChunk(sink, createSamples(10, 20))), 1);

    assertThat(sink.isKeyed()).isFalse();
    assertThat(readOutput()).containsExactlyInAnyOrderElementsOf(createSamples(0, 20));
  }

  @Test
  void failsInsteadOfLeavingAGap() throws Exception {
    Sink<Sample> sink = createSink(1);
    List<byte[]> chunks = List.of(createChunk(sink, createSamples(0, 10)));
    SinkWriter writer = openWriter(sink, 1, 1, 0);
    writer.publishChunks(chunks, 1);
    assertThatThrownBy(() -> writer.publishChunks(chunks, 3)).hasMessageContaining("sequence=2");
    Files.delete(getSegment(1));
    assertThatThrownBy(() -> writer.publishChunks(chunks, 2)).hasMessageContaining("restore it");
  }

  @Test
  void refusesAnUnpairedSurrogateInCsvBeforeItIsStaged() throws Exception {
    Sink<Note> sink = FileSink.of(directory, FileFormat.ofCsv(Note.class));
    for (String text : List.of("a\uD83D", "\uD83Da", "\uDE00", "\uDE00\uD83D", "😀\uDE00")) {
      assertThatThrownBy(() -> createChunk(sink, List.of(new Note(text, 0))))
          .hasMessageContaining("unpaired surrogate U+D");
    }
    openWriter(sink, 1, 1, 0)
        .publishChunks(List.of(createChunk(sink, List.of(new Note("é😀?", 0)))), 1);
    assertThat(Files.readString(directory.resolve("output-1-0-000001.csv")))
        .isEqualTo("text,amount\né😀?,0.0\n");
  }

  @Test
  void startsAFileForANewHeaderAndEscapesFormulas() throws Exception {
    Sink<Sample> sink = createSink(1);
    openWriter(sink, 1, 1, 0).publishChunks(List.of(createChunk(sink, createSamples(0, 1))), 1);
    Sink<Note> upgraded = FileSink.of(directory, FileFormat.ofCsv(Note.class));
    openWriter(upgraded, 1, 2, 0)
        .publishChunks(List.of(createChunk(upgraded, List.of(new Note("=1+1", -2.5)))), 2);
    Sink<Note> unescaped =
        FileSink.of(directory, FileFormat.ofCsv(Note.class).withoutFormulaEscaping());
    openWriter(unescaped, 1, 3, 0)
        .publishChunks(List.of(createChunk(unescaped, List.of(new Note("=2", 0)))), 3);
    assertThat(directory.resolve("output-1-0-000002.csv"))
        .hasContent("text,amount\n'=1+1,-2.5\n=2,0.0\n");
  }

  private Path getSegment(int segment) {
    return directory.resolve("output-1-0-00000" + segment + "." + extension);
  }

  private FileFormat<Sample> getFormat() {
    return extension.equals("csv")
        ? FileFormat.ofCsv(Sample.class)
        : FileFormat.ofJsonLines(Sample.class, JsonNaming.SNAKE_CASE);
  }
}
