package io.weir.api.connector;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import java.lang.reflect.Field;
import org.junit.jupiter.api.Test;

final class ChunkBuilderTest {
  private static final int RECORD_BYTES = 3 << 20;

  @Test
  void releasesTheBufferOfALargeChunkAndKeepsItsHeader() throws ReflectiveOperationException {
    ChunkBuilder builder = ChunkBuilder.createConcatenating(new byte[] {1, 2});
    builder.addRecord(new byte[RECORD_BYTES], 0, RECORD_BYTES);
    assertThat(builder.finishChunk()).hasSize(2 + RECORD_BYTES);

    Field buffer = builder.getClass().getDeclaredField("chunk");
    buffer.setAccessible(true);
    assertThat(((ByteWriter) buffer.get(builder)).getArray().length).isLessThan(RECORD_BYTES);
    builder.addRecord(new byte[] {3}, 0, 1);
    assertThat(builder.finishChunk()).containsExactly(1, 2, 3);
  }
}
