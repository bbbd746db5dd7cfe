package io.weir.state.keyed;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatRuntimeException;

import io.weir.api.io.ByteReader;
import io.weir.api.io.ByteWriter;
import io.weir.state.KeyHash;
import io.weir.state.StateKey;
import io.weir.state.memory.Entry;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

final class EntryPackingTest {
  @Test
  void restoresRandomEntriesExactly() {
    int packedCount = 0;
    for (int seed = 0; seed < 2000; seed++) {
      var random = new Random(seed * 7919L);
      var buffer = new ByteWriter();
      int start = random.nextInt(20);
      buffer.setPosition(start);
      writeRandomEntries(random, buffer);
      byte[] expected = Arrays.copyOfRange(buffer.getArray(), start, buffer.getPosition());
      boolean packed = EntryPacking.packEntries(buffer, EntryPacking.prepareEntries(buffer, start));
      var input =
          new ByteReader().wrapRange(buffer.getArray(), start, buffer.getPosition() - start);
      assertThat(packed ? EntryPacking.unpackEntries(input) : input.readBytes(expected.length))
          .as("seed=%d", seed)
          .isEqualTo(expected);
      assertThat(input.getRemaining()).isZero();
      packedCount += packed ? 1 : 0;
    }
    assertThat(packedCount).isGreaterThan(1500);
  }

  @Test
  void storesOnlyTheVaryingBitsOfSignedNumbersDespiteAnEntryOfAnotherLength() {
    var random = new Random(1);
    var buffer = new ByteWriter();
    int entryCount = 1000;
    for (int index = 0; index < entryCount; index++) {
      byte[] key = (index % 100 == 0 ? "sensor-%d" : "M%08d").formatted(index).getBytes(UTF_8);
      var value = new ByteWriter();
      value.writeLong(1_800_000_000_000L + random.nextInt(60_000));
      value.writeLong(random.nextInt(-1000, 1000));
      writeEntry(
          key, KeyHash.computeHash(key, 0, key.length), Entry.PUT, value.toByteArray(), buffer);
    }
    assertThat(EntryPacking.packEntries(buffer, EntryPacking.prepareEntries(buffer, 0))).isTrue();
    assertThat(buffer.getPosition()).isLessThan(7 * entryCount);
  }

  /** A damaged key or value is left to the checksum of the delta. */
  @Test
  void rejectsDamagedInputOrKeepsItsLength() {
    int rejectedCount = 0;
    for (int seed = 0; seed < 3000; seed++) {
      var random = new Random(seed * 7919L);
      var buffer = new ByteWriter();
      writeRandomEntries(random, buffer);
      int expectedLength = buffer.getPosition();
      if (!EntryPacking.packEntries(buffer, EntryPacking.prepareEntries(buffer, 0))) {
        continue;
      }
      byte[] packed = buffer.toByteArray();
      var truncated = new ByteReader(Arrays.copyOf(packed, random.nextInt(packed.length)));
      assertThatRuntimeException()
          .as("seed=%d", seed)
          .isThrownBy(() -> EntryPacking.unpackEntries(truncated));
      packed[random.nextInt(random.nextBoolean() ? 32 : packed.length)] ^=
          (byte) random.nextInt(1, 256);
      try {
        assertThat(EntryPacking.unpackEntries(new ByteReader(packed)).length)
            .as("seed=%d", seed)
            .isEqualTo(expectedLength);
      } catch (IllegalStateException | IndexOutOfBoundsException _) {
        rejectedCount++;
      }
    }
    assertThat(rejectedCount).isGreaterThan(500);
  }

  private static void writeRandomEntries(Random random, ByteWriter buffer) {
    int keyLength = random.nextInt(12);
    int valueLength = random.nextInt(random.nextBoolean() ? 10 : 220);
    int lengthSpread = 1 + random.nextInt(1 + random.nextInt(5));
    int byteMask = random.nextBoolean() ? -1 : random.nextInt(256);
    boolean computesHashes = random.nextBoolean();
    for (int count = random.nextInt(200); count > 0; count--) {
      byte[] key = createBytes(random, keyLength + random.nextInt(lengthSpread), byteMask);
      byte[] value = createBytes(random, valueLength + random.nextInt(lengthSpread), byteMask);
      Arrays.fill(value, value.length / 2, value.length, (byte) -random.nextInt(2));
      long hash = computesHashes ? KeyHash.computeHash(key, 0, key.length) : random.nextLong();
      writeEntry(key, hash, random.nextInt(20) == 0 ? Entry.APPEND : Entry.PUT, value, buffer);
    }
  }

  private static byte[] createBytes(Random random, int length, int byteMask) {
    var bytes = new byte[length];
    for (int index = 0; index < length; index++) {
      bytes[index] = (byte) (random.nextInt() & byteMask);
    }
    return bytes;
  }

  private static void writeEntry(byte[] key, long hash, int kind, byte[] value, ByteWriter buffer) {
    Entry.writeEntry(
        new StateKey().wrapRange(hash, key, 0, key.length), kind, value, 0, value.length, buffer);
  }
}
