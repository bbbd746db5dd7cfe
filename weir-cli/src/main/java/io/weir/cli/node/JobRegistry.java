package io.weir.cli.node;

import io.weir.runtime.worker.JobScope;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A file with the jobs that a worker process has loaded, and those that have started threads. It
 * attributes a crash in a thread whose name does not show its job. Thread-safe.
 */
final class JobRegistry implements JobScope.UsageListener {
  private static final Logger LOGGER = LoggerFactory.getLogger(JobRegistry.class);

  private record Entry(String jobId, String classPrefix, boolean startsThreads) {}

  private final Path file;
  private final Set<String> lines = ConcurrentHashMap.newKeySet();

  JobRegistry(Path dataDirectory) {
    file = dataDirectory.resolve("loaded-jobs.tsv");
  }

  void clearFile() throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void recordUsage(String jobId, Class<?> jobClass, boolean startsThread) {
    String prefix =
        jobClass.getPackageName().isEmpty() ? jobClass.getName() : jobClass.getPackageName() + ".";
    String line = jobId + "\t" + prefix + "\t" + startsThread + "\n";
    try {
      if (lines.add(line)) {
        Files.writeString(file, line, StandardOpenOption.CREATE, StandardOpenOption.APPEND);
      }
    } catch (IOException exception) {
      LOGGER.warn("cannot add job={} to file={}: {}", jobId, file, exception.toString());
    }
  }

  /** Returns the jobs with code in {@code stackTrace}: of those, any that have started threads. */
  List<String> findSuspects(String stackTrace) throws IOException {
    List<Entry> matches =
        readEntries().stream()
            .filter(entry -> stackTrace.contains(" " + entry.classPrefix()))
            .toList();
    boolean needsThreads = matches.stream().anyMatch(Entry::startsThreads);
    return matches.stream()
        .filter(entry -> entry.startsThreads() == needsThreads)
        .map(Entry::jobId)
        .toList();
  }

  List<String> listThreadOwners() throws IOException {
    return readEntries().stream().filter(Entry::startsThreads).map(Entry::jobId).toList();
  }

  private List<Entry> readEntries() throws IOException {
    return (Files.exists(file) ? Files.readAllLines(file) : List.<String>of())
        .stream()
            .map(line -> line.split("\t", -1))
            .filter(fields -> fields.length == 3)
            .map(fields -> new Entry(fields[0], fields[1], Boolean.parseBoolean(fields[2])))
            .toList();
  }
}
