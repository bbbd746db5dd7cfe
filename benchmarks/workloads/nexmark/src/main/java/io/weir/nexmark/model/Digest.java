package io.weir.nexmark.model;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;

/** The count and the sum of the hashes of some results. It does not depend on their order. */
public final class Digest {
  public static final String FILE_SUFFIX = ".digest";

  /** The hash of an early result, which depends on the arrival order and so is not counted. */
  static final long OMITTED_HASH = 0;

  private long resultCount;
  private long hashSum;

  /** Parses the first two words of {@code text}, as {@link #toString} writes them. */
  public static Digest parseText(String text) {
    String[] words = text.strip().split(" ", -1);
    var digest = new Digest();
    digest.resultCount = Long.parseLong(words[0]);
    digest.hashSum = Long.parseLong(words[1]);
    return digest;
  }

  /** Adds up the digest files in {@code directory}. */
  public static Digest readDirectory(Path directory) throws IOException {
    var total = new Digest();
    try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, "*" + FILE_SUFFIX)) {
      for (Path file : files) {
        total.addDigest(parseText(Files.readString(file)));
      }
    }
    return total;
  }

  public void addHash(long hash) {
    resultCount += hash == OMITTED_HASH ? 0 : 1;
    hashSum += hash;
  }

  public void addResult(Result result) {
    addHash(result.computeHash());
  }

  /** Adds the results of {@code other}, and returns this digest. */
  public Digest addDigest(Digest other) {
    resultCount += other.resultCount;
    hashSum += other.hashSum;
    return this;
  }

  @Override
  public String toString() {
    return resultCount + " " + hashSum;
  }
}
