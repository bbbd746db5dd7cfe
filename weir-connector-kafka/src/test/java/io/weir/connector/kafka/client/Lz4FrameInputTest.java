package io.weir.connector.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jpountz.lz4.LZ4FrameOutputStream;
import net.jpountz.lz4.LZ4FrameOutputStream.BLOCKSIZE;
import net.jpountz.lz4.LZ4FrameOutputStream.FLG.Bits;
import org.junit.jupiter.api.Test;

final class Lz4FrameInputTest {
  private final Lz4FrameInput input = new Lz4FrameInput();

  @Test
  void readsFramesWithAnyOptionsInPiecesOfAnySize() throws IOException {
    var random = new Random(1);
    for (int round = 0; round < 60; round++) {
      var content = new byte[random.nextInt(300_000)];
      int valueCount = random.nextBoolean() ? 3 : 256;
      for (int index = 0; index < content.length; index++) {
        content[index] = (byte) random.nextInt(valueCount);
      }
      var options =
          new ArrayList<>(List.of(Bits.BLOCK_CHECKSUM, Bits.CONTENT_CHECKSUM, Bits.CONTENT_SIZE));
      options.removeIf(_ -> random.nextBoolean());
      byte[] frame = writeFrame(content, BLOCKSIZE.values()[random.nextInt(4)], options);
      input.openFrame(frame, 0, frame.length);
      var output = new ByteArrayOutputStream();
      var buffer = new byte[400_000];
      for (int count = 0; count >= 0; ) {
        output.write(buffer, 3, count);
        count = input.read(buffer, 3, 1 + random.nextInt(random.nextBoolean() ? 5000 : 300_000));
      }
      assertThat(output.toByteArray()).as("round=%d", round).isEqualTo(content);
    }
  }

  @Test
  void refusesEachTruncatedFrame() throws IOException {
    byte[] frame = writeFrame(new byte[1000], BLOCKSIZE.SIZE_64KB, List.of());
    for (int length = 0; length < frame.length; length++) {
      int end = length;
      assertThatIOException()
          .isThrownBy(
              () -> {
                input.openFrame(frame, 0, end);
                input.readAllBytes();
              });
    }
  }

  @Test
  void refusesDependentBlocks() throws IOException {
    byte[] frame = writeFrame(new byte[1000], BLOCKSIZE.SIZE_64KB, List.of());
    frame[4] = 0x40;
    assertThatIOException()
        .isThrownBy(() -> input.openFrame(frame, 0, frame.length))
        .withMessageContaining("flags=0x40");
  }

  private static byte[] writeFrame(byte[] content, BLOCKSIZE blockSize, List<Bits> options)
      throws IOException {
    var bits = new ArrayList<>(options);
    bits.add(Bits.BLOCK_INDEPENDENCE);
    var frame = new ByteArrayOutputStream();
    try (var output =
        new LZ4FrameOutputStream(frame, blockSize, content.length, bits.toArray(Bits[]::new))) {
      output.write(content);
    }
    return frame.toByteArray();
  }
}
