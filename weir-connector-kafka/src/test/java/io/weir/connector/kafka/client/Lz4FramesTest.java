package io.weir.connector.kafka.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.weir.api.io.ByteWriter;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.Arrays;
import java.util.Random;
import net.jpountz.lz4.LZ4FrameInputStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class Lz4FramesTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 1000, 65_536, 65_537, 900_000})
  void writesCompressibleAndIncompressibleBlocks(int length) throws IOException {
    int start = 7;
    var input = new byte[start + length];
    new Random(length).nextBytes(input);
    Arrays.fill(input, 0, length / 2, (byte) 1);
    var frame = new ByteWriter();

    Lz4Frames.writeFrame(input, start, input.length, frame);

    try (var stream = new LZ4FrameInputStream(new ByteArrayInputStream(frame.toByteArray()))) {
      assertThat(stream.readAllBytes()).isEqualTo(Arrays.copyOfRange(input, start, input.length));
    }
  }
}
