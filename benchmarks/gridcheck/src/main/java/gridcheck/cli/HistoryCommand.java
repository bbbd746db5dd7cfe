package gridcheck.cli;

import static java.nio.charset.StandardCharsets.US_ASCII;

import gridcheck.job.JobParameters;
import gridcheck.oracle.PreloadedHistory;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "history",
    description = "Write the history that --preloaded-meters stands for, as CSV in slot order.")
final class HistoryCommand implements Callable<Integer> {
  private static final int METERS_PER_CHUNK = 256;
  private static final int CHUNKS_PER_BATCH = 16;

  @Option(names = "--output", required = true, description = "A file or a pipe.")
  private Path outputFile;

  @Option(names = "--slot", description = "Write only this slot.")
  private Long onlySlot;

  @Mixin private JobOptions jobOptions;

  @Override
  public Integer call() throws IOException {
    JobParameters job = jobOptions.createParameters();
    long firstSlot = onlySlot == null ? 0 : onlySlot;
    long slotCount = onlySlot == null ? job.seasonWindows() : 1;
    try (OutputStream output = Files.newOutputStream(outputFile)) {
      for (long slot = firstSlot; slot < firstSlot + slotCount; slot++) {
        writeSlot(job, slot, output);
      }
    }
    return new Summary(true).addField("lines", slotCount * job.preloadedMeterCount()).printLine();
  }

  private static void writeSlot(JobParameters job, long slot, OutputStream output)
      throws IOException {
    int chunkCount = Math.ceilDiv(job.preloadedMeterCount(), METERS_PER_CHUNK);
    for (int first = 0; first < chunkCount; first += CHUNKS_PER_BATCH) {
      for (byte[] lines :
          IntStream.range(first, first + CHUNKS_PER_BATCH)
              .parallel()
              .mapToObj(chunk -> formatChunk(job, slot, chunk))
              .toList()) {
        output.write(lines);
      }
    }
  }

  private static byte[] formatChunk(JobParameters job, long slot, int chunk) {
    var lines = new StringBuilder();
    int end = Math.min(job.preloadedMeterCount(), (chunk + 1) * METERS_PER_CHUNK);
    for (int meterIndex = chunk * METERS_PER_CHUNK; meterIndex < end; meterIndex++) {
      PreloadedHistory.appendLine(job, meterIndex, slot, lines);
    }
    return lines.toString().getBytes(US_ASCII);
  }
}
