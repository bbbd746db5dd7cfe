package io.weir.runtime.channel;

import static io.weir.runtime.TestTasks.createStub;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import io.weir.api.io.ByteWriter;
import io.weir.api.io.Bytes;
import io.weir.codec.Codecs;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.Records;
import io.weir.runtime.record.Stamp;
import io.weir.state.Blob;
import io.weir.state.checkpoint.JobStorage;
import java.lang.reflect.InvocationHandler;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class FrameCompressorTest {
  private record Accumulator(
      String group,
      long timestamp,
      int partition,
      long offset,
      long count,
      long total,
      int maximum,
      int minLevel,
      int maxLevel,
      long alertCount) {}

  @Test
  void restoresRandomFramesExactly() {
    int compressedCount = 0;
    for (int seed = 0; seed < 3000; seed++) {
      byte[] frame = createRandomFrame(new SplittableRandom(seed));
      byte[] compressed = FrameCompressor.compressFrame(frame.clone());
      assertThat(compressed.length).isLessThanOrEqualTo(frame.length);
      assertThat(FrameCompressor.decompressFrame(compressed)).as("seed=%d", seed).isEqualTo(frame);
      compressedCount += Frames.getType(compressed) == Frames.COMPRESSED ? 1 : 0;
    }
    assertThat(compressedCount).isBetween(1000, 2900);
  }

  @Test
  void compressesRecordsOf108BytesToAtMost20() {
    byte[] frame = createAccumulatorFrame(new SplittableRandom(1), 150, "M%08d", "F%05d");
    assertThat(frame.length / 150).isEqualTo(108);
    assertThat(FrameCompressor.compressFrame(frame).length).isLessThanOrEqualTo(150 * 20);
  }

  @Test
  void compressesRecordsWithStringsOfVaryingLengthToAtMost35Bytes() {
    byte[] frame = createAccumulatorFrame(new SplittableRandom(1), 150, "M%d", "F%d");
    assertThat(FrameCompressor.compressFrame(frame).length).isLessThanOrEqualTo(150 * 35);
  }

  @Test
  void storesQueuedFramesCompressed() {
    byte[] frame = createAccumulatorFrame(new SplittableRandom(1), 150, "M%08d", "F%05d");
    InvocationHandler createBlob =
        (_, _, arguments) ->
            createStub(
                Blob.class,
                Map.of("readBytes", arguments[0], "getLength", ((byte[]) arguments[0]).length));

    Blob blob =
        new QueuedFrame(frame)
            .retainBlob(createStub(JobStorage.class, Map.of("createBlob", createBlob)));

    assertThat(blob.getLength()).isLessThan(frame.length / 5);
    assertThat(new QueuedFrame(blob).getBytes()).isEqualTo(frame);
  }

  /** The result has no bytes of an earlier frame, although the decoder reuses its buffers. */
  @Test
  void rejectsADamagedFrameOrKeepsItsLength() {
    int rejectedCount = 0;
    for (int seed = 0; seed < 3000; seed++) {
      var random = new SplittableRandom(seed);
      byte[] frame = createRandomFrame(random);
      byte[] damaged = FrameCompressor.compressFrame(frame);
      if (Frames.getType(damaged) != Frames.COMPRESSED) {
        continue;
      }
      byte[] truncated = Arrays.copyOf(damaged, random.nextInt(Frames.RECORDS, damaged.length));
      assertThatRuntimeException()
          .as("seed=%d", seed)
          .isThrownBy(() -> FrameCompressor.decompressFrame(truncated));
      int end = random.nextBoolean() ? Frames.RECORDS + 8 : damaged.length;
      damaged[random.nextInt(Frames.RECORDS_END, end)] ^= (byte) random.nextInt(1, 256);
      byte[] decoded;
      try {
        decoded = FrameCompressor.decompressFrame(damaged);
      } catch (IllegalStateException | IndexOutOfBoundsException _) {
        rejectedCount++;
        continue;
      }
      assertThat(decoded.length).as("seed=%d", seed).isEqualTo(frame.length);
      FrameCompressor.compressFrame(createRandomFrame(random));
      assertThat(FrameCompressor.decompressFrame(damaged)).as("seed=%d", seed).isEqualTo(decoded);
    }
    assertThat(rejectedCount).isGreaterThan(200);
  }

  private static byte[] createAccumulatorFrame(
      SplittableRandom random, int recordCount, String keyFormat, String groupFormat) {
    ByteWriter batch = createBatch();
    var record = new CurrentRecord(0);
    record.offset = random.nextLong(1L << 32);
    record.timestamp = 1_799_246_400_000L + random.nextInt(1_000_000);
    for (int index = 0; index < recordCount; index++) {
      record.origin = 0x1234_0000 + index * 4 / recordCount;
      record.offset += random.nextInt(32);
      record.timestamp += random.nextInt(2);
      record.logTime = record.timestamp + random.nextInt(10);
      byte[] key =
          Codecs.forType(String.class).toBytes(keyFormat.formatted(random.nextInt(8_000_000)));
      int start = Records.startRecord(batch, record, key, 0, key.length);
      int amount = random.nextInt(-800, 3800);
      int level = random.nextInt(220_000, 240_000);
      batch.writeByte(0);
      Codecs.forType(Accumulator.class)
          .writeValue(
              new Accumulator(
                  groupFormat.formatted(random.nextInt(4000)),
                  record.timestamp,
                  record.getPartition(),
                  record.offset,
                  1,
                  amount,
                  amount,
                  level,
                  level,
                  0),
              batch);
      Records.finishRecord(batch, start);
    }
    return finishFrame(batch, new byte[0]);
  }

  /** Mixes constant, equal and partly varying columns, lengths and stamps. */
  private static byte[] createRandomFrame(SplittableRandom random) {
    ByteWriter batch = createBatch();
    byte[] template = createRandomBytes(random, random.nextInt(random.nextBoolean() ? 40 : 400));
    byte[] masks = createRandomBytes(random, template.length);
    double varyingFraction = random.nextDouble();
    for (int column = 0; column < masks.length; column++) {
      masks[column] = random.nextDouble() < varyingFraction ? masks[column] : 0;
    }
    int literalIndex = random.nextInt(template.length + 1);
    int maxLiteralLength =
        random.nextBoolean() ? 0 : random.nextInt(random.nextBoolean() ? 4 : 300);
    int copiedLength = random.nextInt(template.length / 2 + 1);
    double stampedFraction = random.nextInt(3) / 2.0;
    int recordCount = random.nextInt(random.nextInt(20) == 0 ? 1200 : 70);
    for (int index = 0; index < recordCount; index++) {
      byte[] value = template.clone();
      for (int column = 0; column < value.length; column++) {
        value[column] ^= (byte) (random.nextInt() & masks[column]);
      }
      System.arraycopy(value, 0, value, value.length - copiedLength, copiedLength);
      int start = Records.startBareRecord(batch);
      batch.writeBytes(value, 0, literalIndex);
      batch.writeBytes(createRandomBytes(random, random.nextInt(maxLiteralLength + 1)));
      batch.writeBytes(value, literalIndex, value.length - literalIndex);
      if (random.nextDouble() < stampedFraction) {
        Records.finishStampedRecord(batch, start, new Stamp(7, index));
      } else {
        Records.finishRecord(batch, start);
      }
    }
    return finishFrame(batch, createRandomBytes(random, 12 * random.nextInt(3)));
  }

  private static byte[] createRandomBytes(SplittableRandom random, int length) {
    var bytes = new byte[length];
    random.nextBytes(bytes);
    return bytes;
  }

  private static ByteWriter createBatch() {
    var batch = new ByteWriter();
    batch.writeBytes(Frames.createFrame(new ChannelId(1, 2, 3, 4, 5), Frames.DATA, Frames.RECORDS));
    return batch;
  }

  private static byte[] finishFrame(ByteWriter batch, byte[] frontier) {
    Bytes.putLong(batch.getArray(), Frames.TIME, 123_456);
    Bytes.putInt(batch.getArray(), Frames.RECORDS_END, batch.getPosition());
    batch.writeBytes(frontier);
    return batch.toByteArray();
  }
}
