package io.weir.connector.file;

import io.weir.connector.file.ContentValidator.Version;
import io.weir.connector.file.ReadPrefix.Fingerprint;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/**
 * Identifies a file that was read to its end. Checkpoints store its text.
 *
 * @param version the size and modification time; while they and the path are unchanged, a restore
 *     compares only the tail of the file
 */
record FinishedFile(long pathChecksum, String version, Fingerprint fingerprint) {
  static FinishedFile describeFile(TextFile file, ContentValidator validator) {
    return new FinishedFile(
        computePathChecksum(file),
        formatVersion(validator.getValidatedVersion()),
        validator.getFingerprint());
  }

  /** Implements {@link FileReader#checkFinishedLog}. */
  static FinishedFile checkFile(int partition, TextFile file, String identity) throws IOException {
    if (identity.isEmpty()) {
      var validator = new ContentValidator(partition, file, Fingerprint.EMPTY);
      return validateFile(file, validator, validator.checkTail());
    }
    FinishedFile stored = parseText(identity);
    var validator = new ContentValidator(partition, file, stored.fingerprint);
    long sizeBytes = validator.checkTail();
    long endOffset = stored.fingerprint.length();
    boolean samePath = stored.pathChecksum == computePathChecksum(file);
    if (!samePath && sizeBytes > endOffset && sizeBytes > file.findTextStart()) {
      throw validator.createFailure(
          "has sizeBytes=%d, and replaces a file of another path that ended at offset=%d"
              .formatted(sizeBytes, endOffset));
    }
    return samePath
            && stored.version.equals(formatVersion(ContentValidator.fetchVersion(file.path)))
        ? stored
        : validateFile(file, validator, endOffset);
  }

  String formatText() {
    return pathChecksum + " " + version + " " + fingerprint.formatText();
  }

  private static FinishedFile parseText(String text) {
    String[] fields = text.split(" ", 3);
    return new FinishedFile(Long.parseLong(fields[0]), fields[1], Fingerprint.parseText(fields[2]));
  }

  private static FinishedFile validateFile(
      TextFile file, ContentValidator validator, long endOffset) throws IOException {
    boolean complete = false;
    while (!complete) {
      complete = validator.validateTo(endOffset);
    }
    return describeFile(file, validator);
  }

  private static long computePathChecksum(TextFile file) {
    return ReadPrefix.computeChecksum(file.path.toString().getBytes(StandardCharsets.UTF_8));
  }

  private static String formatVersion(@Nullable Version version) {
    return version == null ? "unknown" : version.sizeBytes() + "@" + version.modifiedTime();
  }
}
