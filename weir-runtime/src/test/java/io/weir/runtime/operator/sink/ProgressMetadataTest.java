package io.weir.runtime.operator.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.connector.SinkProgress;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.runtime.operator.sink.ProgressMetadata.Diversion;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class ProgressMetadataTest {
  /** A savepoint from after both resets is compared with the current sequence, which is 3. */
  @ParameterizedTest
  @CsvSource({"0, 7", "1, 5", "2, 3", "2147483647, 3"})
  void findsTheSequenceInASavepointsNumbering(int resetCount, long expectedSequence) {
    ProgressMetadata metadata = ProgressMetadata.EMPTY.addReset(7).addReset(5);

    assertThat(metadata).isEqualTo(ProgressMetadata.decodeText("1,0,0,0,0,,2,7,5"));
    assertThat(metadata.findSequence(resetCount, 3)).isEqualTo(expectedSequence);
  }

  /** The chunks 3, 4 and 11 to 14 may lack records. The second diversion took two claims. */
  @ParameterizedTest
  @CsvSource({"2, 2", "3, 3", "4, 10", "11, 11", "13, 13", "14, 9223372036854775807"})
  void findsTheChunksWithoutDivertedRecords(long sequence, long expectedSequence) {
    Diversion diversion =
        ProgressMetadata.EMPTY
            .diversion()
            .createRevision(2, 4)
            .createRevision(10, 14)
            .createRevision(12, 14);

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

  @Test
  void encodesTheLargestValuesIn256Characters() {
    long sequence = Long.MAX_VALUE;
    var diversion = new Diversion(Integer.MAX_VALUE, sequence - 2, sequence - 1, sequence);
    var metadata =
        new ProgressMetadata(diversion, new UUID(1, 2).toString(), 2_000_000_000, List.of());
    for (int index = 0; index < 20; index++) {
      metadata = metadata.addReset(sequence - index);
    }

    assertThat(metadata.encodeText()).hasSizeLessThanOrEqualTo(256);
    assertThat(ProgressMetadata.decodeText(metadata.encodeText())).isEqualTo(metadata);
  }
}
