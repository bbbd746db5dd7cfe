package io.weir.state.file;

import java.io.IOException;
import java.util.zip.CRC32C;

/** CRC32C checksums of stored bytes. */
public final class Checksums {
  private Checksums() {}

  public static int computeChecksum(byte[] array, int offset, int length) {
    var checksum = new CRC32C();
    checksum.update(array, offset, length);
    return (int) checksum.getValue();
  }

  public static void verifyChecksum(
      byte[] array, int offset, int length, int expected, String objectName) throws IOException {
    if (computeChecksum(array, offset, length) != expected) {
      throw new ChecksumMismatchException(
          "object "
              + objectName
              + " is corrupt: "
              + length
              + " bytes do not match checksum="
              + Integer.toHexString(expected));
    }
  }
}
