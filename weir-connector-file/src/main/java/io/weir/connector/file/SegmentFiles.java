package io.weir.connector.file;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The names of one shard's segments. */
record SegmentFiles(Path directory, String shardName) {
  Path getFile(int segment, SegmentLayout layout) {
    return directory.resolve(
        String.format(Locale.ROOT, "%s-%06d.%s", shardName, segment, layout.extension()));
  }

  /** Returns true if there are bytes after {@code progress}, as from an interrupted write. */
  boolean extendsBeyond(ShardProgress progress) throws IOException {
    for (Matcher name : listSegments()) {
      int segment = Integer.parseInt(name.group(1));
      boolean open = segment == progress.segment() && progress.segmentLength() > 0;
      if ((open || segment > progress.segment())
          && Files.size(directory.resolve(name.group())) > (open ? progress.segmentLength() : 0)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the highest number in the directory, or 0. */
  int findLastSegment() throws IOException {
    return listSegments().stream()
        .mapToInt(name -> Integer.parseInt(name.group(1)))
        .max()
        .orElse(0);
  }

  private List<Matcher> listSegments() throws IOException {
    return ProgressFiles.listMatches(directory, Pattern.quote(shardName) + "-([0-9]{6,9})\\..*");
  }
}
