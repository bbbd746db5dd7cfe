package io.weir.runtime.operator.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.SinkProgress;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProgressMetadataTest {
  /** The chunks 3, 4 and 11 to 14 may lack records. The second diversion took two claims. */
  @ParameterizedTest
  @CsvSource({"2, 2", "3, 3", "4, 10", "11, 11", "13, 13", "14, 9223372036854775807"})
  void findsTheChunksWithoutDivertedRecords(long sequence, long expectedSequence) {
    Diversion diversion =
        Diversion.NONE.createRevision(1, 2, 4).createRevision(1, 10, 14).createRevision(1, 12, 14);

    assertThat(diversion.findLastCompleteChunk(sequence)).isEqualTo(expectedSequence);
  }

  @Test
  void decodesTheJsonProgressOfASinkFromRelease020() throws Exception {
    byte[] json =
        "{\"job_sequence\":1,\"attempt\":2,\"sequence\":3}".getBytes(StandardCharsets.UTF_8);

    SinkProgress progress =
        Json.createDecoder(SinkProgress.class, JsonNaming.SNAKE_CASE)
            .decodeValue(json, 0, json.length);

    assertThat(progress).isEqualTo(new SinkProgress(1, 2, 3, ""));
  }

  /** A million chunks a second reach that sequence after a century. */
  @Test
  void encodesTheLargestValuesIn256Characters() {
    long sequence = 3_200_000_000_000_000L;
    var diversion = new Diversion(1L << 46, Integer.MAX_VALUE, sequence, sequence, sequence);
    ChunkIds ids = ChunkIds.of(-1, -1);
    for (int index = 0; index < 20; index++) {
      ids = ids.startRange(sequence + index, -2 - index);
    }
    long lastSequence = ids.findLastClaimedSequence(sequence + 10);
    var metadata =
        new ProgressMetadata(diversion, 1L << 46, ids.selectRanges(sequence + 10, lastSequence));

    assertThat(metadata.chunkIds().findId(lastSequence)).isEqualTo(ids.findId(lastSequence));
    assertThat(metadata.encodeText()).hasSizeLessThanOrEqualTo(256);
    assertThat(ProgressMetadata.decodeProgress(new SinkProgress(1, 1, 1, metadata.encodeText())))
        .isEqualTo(metadata);
  }
}
