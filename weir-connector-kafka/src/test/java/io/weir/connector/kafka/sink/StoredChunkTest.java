package io.weir.connector.kafka.sink;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.connector.kafka.client.BatchFormat;
import java.util.ArrayList;
import java.util.Base64;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

final class StoredChunkTest {
  /** Staged output of format version 1, with an uncompressed batch and an LZ4 batch. */
  private static final String VERSION_1_CHUNK =
      """
      AQAAAABJAAAAAAAAAAAAAAAAAAA9/////wK/lkp0AAAAAAAAAAABovRZL8MAAAGi9Fkvw///////
      ////////////AAAAARYAAAABCnNtYWxsAAEAAAB1AAAAAAAAAAAAAAAAAABp/////wI9m+T3AAMA
      AAAAAAABovRZMBkAAAGi9FkwGf//////////////////AAAAAQQiTRhgQIIpAAAAz6ROAAAABmtl
      eZBOeAEA/////////////////////////4NQeHh4eAAAAAAA
      """;

  @Test
  void turnsAChunkOfVersion1IntoValidBatches() {
    long startMillis = System.currentTimeMillis();
    var contents = new ArrayList<String>();
    for (var batch :
        BatchChunkBuilder.readBatches(Base64.getMimeDecoder().decode(VERSION_1_CHUNK))) {
      var records =
          MemoryRecords.readableRecords(
              BatchFormat.assignProducer(batch.bytes(), 1, (short) 0, 0, 0));
      records.firstBatch().ensureValid();
      for (var record : records.records()) {
        assertThat(record.timestamp())
            .as("retention counts from the publication")
            .isBetween(startMillis, System.currentTimeMillis())
            .isEqualTo(records.firstBatch().maxTimestamp());
        String key = record.hasKey() ? Utils.utf8(record.key()) : null;
        contents.add(batch.partition() + " " + key + " " + Utils.utf8(record.value()));
      }
    }

    assertThat(contents).containsExactly("0 null small", "1 key " + "x".repeat(5000));
  }
}
