package io.weir.connector.file;

import io.weir.api.connector.ConnectorContext;
import io.weir.api.connector.ShardClaim;
import io.weir.api.connector.SinkProgress;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Claims one shard of a directory. Each writer has its own progress file, so that an old one cannot
 * lower the progress: {@code SINK_ID-JOB_SEQUENCE-SHARD@ATTEMPT@UUID@SUBMISSION@JOB_NAME}. The file
 * of a former owner lacks the job name, and one of release 0.1.0 also the submission.
 */
final class ProgressFiles {
  /**
   * One complete progress file.
   *
   * @param submission the number in the names of the segments
   */
  private record Entry(
      Path file,
      long jobSequence,
      int attempt,
      long submission,
      boolean owner,
      ShardProgress progress,
      String metadata) {
    SinkProgress describeNextChunk() {
      return describeChunk(progress.sequence() + 1);
    }

    SinkProgress describeChunk(long sequence) {
      return new SinkProgress(jobSequence, attempt, sequence, metadata);
    }

    Entry withFile(Path renamed) {
      return new Entry(renamed, jobSequence, attempt, submission, owner, progress, metadata);
    }
  }

  private final Path directory;
  private final Path progressDirectory;
  private final ConnectorContext context;
  private final int shard;

  ProgressFiles(Path directory, ConnectorContext context, int shard) {
    this.directory = directory;
    this.progressDirectory = directory.resolve(ShardProgress.DIRECTORY_NAME);
    this.context = context;
    this.shard = shard;
  }

  SegmentWriter claimShard(ShardClaim claim) throws IOException {
    if (!Files.isDirectory(directory) && !claim.isReset()) {
      throw new IOException(
          "output directory=%s does not exist: restore it, or run `%s`"
              .formatted(directory, claim.formatResetCommand()));
    }
    var markers =
        new OwnerMarkers(progressDirectory, context.operatorId(), shard, context.jobName());
    List<Long> markedOwners = markers.listOwners();
    List<Entry> entries = readEntries();
    if (!claim.isReset() && lacksOwnerFile(entries, markedOwners)) {
      // The other files are out of date, so only a shard that needs no progress may continue.
      var _ = claim.resolveSequence(null, _ -> null);
    }
    long ownerSequence =
        entries.stream()
            .filter(Entry::owner)
            .mapToLong(Entry::jobSequence)
            .max()
            .orElse(context.jobSequence());
    for (Entry entry : selectJob(entries, context.jobSequence()).toList()) {
      // A copy of the cluster has this attempt's number, and its file need not be the latest.
      if (entry.owner()
          && ownerSequence == context.jobSequence()
          && entry.attempt() == context.attempt()) {
        claim.checkAttempt(entry.describeChunk(entry.progress().sequence()));
      }
    }
    SinkProgress current = findProgress(entries, ownerSequence);
    ShardClaim.History history = job -> findProgress(entries, job);
    long sequence = claim.resolveSequence(current, history);
    // An interrupted write of the former owner is completed in its own segment.
    Optional<Entry> continued =
        current != null && claim.inheritsChunksOf(current)
            ? findLatest(entries, ownerSequence)
            : findLatest(entries, context.jobSequence())
                .filter(entry -> entry.progress().sequence() == sequence);
    Optional<Entry> last = continued.or(() -> findLatest(entries, ownerSequence));
    // Rows are visible before their progress is stored, so their chunks must pass the check too.
    long startedSequence = last.isPresent() ? findStartedSequence(last.get(), claim) : 0;
    if (startedSequence > 0) {
      var _ = claim.resolveSequence(last.orElseThrow().describeChunk(startedSequence), history);
    }
    long submission = continued.map(Entry::submission).orElse(context.jobSequence());
    var segments = new SegmentFiles(Files.createDirectories(directory), getShardName(submission));
    // A sink that is added again lacks the next chunk of the removed one, which may be half
    // written.
    boolean continuesSegment =
        !claim.isReset()
            && continued.isPresent()
            && claim.mayHoldChunk(continued.get().describeNextChunk());
    ShardProgress progress =
        continuesSegment
            ? continued.get().progress().withSequence(sequence)
            : new ShardProgress(sequence, findLastSegment(entries, submission, segments), 0, 0);
    String metadata = claim.createMetadata();
    List<Entry> fenced = fenceOtherJobs(entries);
    if (last.isPresent() && findStartedSequence(last.get(), claim) > startedSequence) {
      throw new IOException(
          "another writer has extended the segments of file=" + last.get().file());
    }
    Path file = createFile(submission, progress, metadata);
    try {
      replaceEntries(fenced, file);
    } catch (IOException exception) {
      // The file may be the only progress of this job that is left.
      if (ownerSequence != context.jobSequence()) {
        Files.deleteIfExists(file);
      }
      throw exception;
    }
    if (!markedOwners.isEmpty()
        || entries.stream().anyMatch(entry -> entry.jobSequence() != context.jobSequence())) {
      markers.recordOwner(context.jobSequence(), markedOwners);
    }
    Path pendingFile = progressDirectory.resolve(getPendingPrefix() + UUID.randomUUID());
    WriteIntents intents = getIntents(context.jobSequence());
    intents.removeIntentsUpTo(continuesSegment ? sequence : Long.MAX_VALUE);
    return new SegmentWriter(
        segments, file, intents, pendingFile, progress, claim.formatResetCommand());
  }

  private static boolean lacksOwnerFile(List<Entry> entries, List<Long> markedOwners) {
    return entries.stream().noneMatch(Entry::owner)
        && markedOwners.stream().anyMatch(job -> findLatest(entries, job).isEmpty());
  }

  /** Returns the last chunk after {@code entry} that is written or may still be, or 0 for none. */
  private long findStartedSequence(Entry entry, ShardClaim claim) throws IOException {
    if (claim.isReset() || !claim.mayHoldChunk(entry.describeNextChunk())) {
      return 0;
    }
    long intendedSequence = getIntents(entry.jobSequence()).findLastSequence();
    if (intendedSequence > entry.progress().sequence()) {
      return intendedSequence;
    }
    // An intent is not synced, and releases up to 0.4.0 add none.
    var segments = new SegmentFiles(directory, getShardName(entry.submission()));
    return segments.extendsBeyond(entry.progress()) ? entry.progress().sequence() + 1 : 0;
  }

  private WriteIntents getIntents(long jobSequence) {
    return new WriteIntents(progressDirectory, getShardName(jobSequence));
  }

  /**
   * Renames the files of other jobs, which remain owners, and returns {@code entries} with the new
   * names. A claim that fails or crashes later then hides no progress of theirs.
   */
  private List<Entry> fenceOtherJobs(List<Entry> entries) throws IOException {
    var result = new ArrayList<>(entries);
    for (int index = 0; index < entries.size(); index++) {
      Entry entry = entries.get(index);
      if (entry.owner() && entry.jobSequence() != context.jobSequence()) {
        Path renamed = createOwnerPath(entry.jobSequence(), entry.attempt(), entry.submission());
        fenceWriter(entry, renamed);
        result.set(index, entry.withFile(renamed));
      }
    }
    return result;
  }

  /** Fails if the writer of {@code entry} has stored progress since that was read. */
  private void fenceWriter(Entry entry, Path renamed) throws IOException {
    if (!entry.progress().isStoredIn(Files.move(entry.file(), renamed))) {
      throw new IOException("another writer has changed file=" + entry.file());
    }
    SegmentWriter.syncDirectory(progressDirectory);
  }

  private Path createOwnerPath(long jobSequence, int attempt, long submission) {
    return progressDirectory.resolve(
        String.join(
            "@",
            getShardName(jobSequence),
            Integer.toString(attempt),
            UUID.randomUUID().toString(),
            Long.toString(submission),
            context.jobName()));
  }

  private Path createFile(long submission, ShardProgress progress, String metadata)
      throws IOException {
    Files.createDirectories(progressDirectory);
    Path file =
        Files.createFile(createOwnerPath(context.jobSequence(), context.attempt(), submission));
    progress.writeTo(file, metadata);
    SegmentWriter.syncDirectory(progressDirectory);
    return file;
  }

  /**
   * Fences the writers of {@code entries}, and fails if one has stored progress meanwhile or
   * another has claimed the shard.
   */
  private void replaceEntries(List<Entry> entries, Path ownFile) throws IOException {
    for (Entry entry : entries) {
      if (entry.owner()) {
        String name = entry.file().getFileName().toString();
        fenceWriter(entry, ownFile.resolveSibling(name.substring(0, name.lastIndexOf('@'))));
      }
    }
    List<Entry> others =
        readEntries().stream().filter(entry -> !entry.file().equals(ownFile)).toList();
    if (others.stream().anyMatch(Entry::owner)) {
      throw new IOException(
          "another writer has claimed shard=" + shard + " of directory=" + directory);
    }
    for (Matcher name : listMatches(progressDirectory, Pattern.quote(getPendingPrefix()) + ".+")) {
      Files.deleteIfExists(progressDirectory.resolve(name.group()));
    }
    for (Entry entry : others) {
      if (entry.jobSequence() == context.jobSequence()) {
        Files.deleteIfExists(entry.file());
      }
    }
  }

  private List<Entry> readEntries() throws IOException {
    var entries = new ArrayList<Entry>();
    if (Files.notExists(progressDirectory)) {
      return entries;
    }
    String pattern =
        "%s-([0-9]+)-%s@([0-9]+)@[^@]+(?:@([0-9]+)(?:@(.+))?)?"
            .formatted(Pattern.quote(context.operatorId()), shard);
    for (Matcher name : listMatches(progressDirectory, pattern)) {
      Path file = progressDirectory.resolve(name.group());
      long jobSequence = Long.parseLong(name.group(1));
      int attempt = Integer.parseInt(name.group(2));
      long submission = name.group(3) == null ? jobSequence : Long.parseLong(name.group(3));
      boolean owner = context.jobName().equals(name.group(4));
      if (owner || name.group(4) == null || jobSequence == context.jobSequence()) {
        byte[] bytes = Files.readAllBytes(file);
        ShardProgress.decodeBytes(bytes)
            .map(
                progress ->
                    new Entry(
                        file,
                        jobSequence,
                        attempt,
                        submission,
                        owner,
                        progress,
                        ShardProgress.decodeMetadata(bytes)))
            .ifPresent(entries::add);
      }
    }
    return entries;
  }

  /** The progress still names a segment that has been moved. */
  private static int findLastSegment(List<Entry> entries, long submission, SegmentFiles segments)
      throws IOException {
    return entries.stream()
        .filter(entry -> entry.submission() == submission)
        .mapToInt(entry -> entry.progress().segment())
        .reduce(segments.findLastSegment(), Math::max);
  }

  /** Starts the names of the empty files that this shard's writers rename to segments. */
  private String getPendingPrefix() {
    return "pending@%s@%s@%s@".formatted(context.operatorId(), shard, context.jobName());
  }

  private String getShardName(long submission) {
    return context.operatorId() + "-" + submission + "-" + shard;
  }

  /** A later attempt fences this one, even if its file is behind that of an earlier writer. */
  private @Nullable SinkProgress findProgress(List<Entry> entries, long jobSequence) {
    int laterAttempt =
        selectJob(entries, jobSequence)
            .mapToInt(Entry::attempt)
            .filter(attempt -> jobSequence != context.jobSequence() || attempt > context.attempt())
            .max()
            .orElse(0);
    return findLatest(entries, jobSequence)
        .map(
            entry ->
                new SinkProgress(
                    jobSequence,
                    Math.max(entry.attempt(), laterAttempt),
                    entry.progress().sequence(),
                    entry.metadata()))
        .orElse(null);
  }

  /**
   * Of equal sequences, the one that has moved on to another segment is the later, and then that of
   * the later attempt.
   */
  private static Optional<Entry> findLatest(List<Entry> entries, long jobSequence) {
    return selectJob(entries, jobSequence)
        .max(
            Comparator.comparing(
                    Entry::progress,
                    Comparator.comparingLong(ShardProgress::sequence)
                        .thenComparingInt(ShardProgress::segment)
                        .thenComparing(progress -> progress.segmentLength() == 0))
                .thenComparingInt(Entry::attempt));
  }

  private static Stream<Entry> selectJob(List<Entry> entries, long jobSequence) {
    return entries.stream().filter(entry -> entry.jobSequence() == jobSequence);
  }

  static List<Matcher> listMatches(Path directory, String regex) throws IOException {
    Pattern pattern = Pattern.compile(regex);
    try (Stream<Path> files = Files.list(directory)) {
      return files
          .map(file -> pattern.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .toList();
    }
  }
}
