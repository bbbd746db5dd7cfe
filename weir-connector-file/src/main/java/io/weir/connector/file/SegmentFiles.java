package io.weir.connector.file;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.regex.Pattern;

/** The names of one shard's segments. */
record SegmentFiles(Path directory, String shardName) {
  Path getFile(int segment, SegmentLayout layout) {
    return directory.resolve(
        String.format(Locale.ROOT, "%s-%06d.%s", shardName, segment, layout.extension()));
  }

  /** Returns the highest number in the directory, or 0. */
  int findLastSegment() throws IOException {
    String pattern = Pattern.quote(shardName) + "-([0-9]{6,9})\\..*";
    return ProgressFiles.listMatches(directory, pattern).stream()
        .mapToInt(name -> Integer.parseInt(name.group(1)))
        .max()
        .orElse(0);
  }
}
