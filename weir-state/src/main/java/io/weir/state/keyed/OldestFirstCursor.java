package io.weir.state.keyed;

import static java.util.Objects.requireNonNull;

import io.weir.protocol.job.KeyGroupRange;
import io.weir.state.file.Run;
import io.weir.state.file.RunFileWriter;
import io.weir.state.memory.Entry;
import io.weir.state.memory.EntryCursor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Reverses the parts of each long list into the order of a delta, through a local file. */
final class OldestFirstCursor implements EntryCursor, AutoCloseable {
  private final MergingCursor input;
  private final StateResources resources;

  /** One run for each part of the current list that has not been returned, oldest first. */
  private final ArrayDeque<Run> newerParts = new ArrayDeque<>();

  private @Nullable RunFileWriter writer;

  OldestFirstCursor(MergingCursor input, StateResources resources) {
    this.input = input;
    this.resources = resources;
  }

  @Override
  public @Nullable Entry readEntry() {
    if (!newerParts.isEmpty()) {
      return resources
          .openCursors(List.of(newerParts.removeFirst()), 0, null, Long.MAX_VALUE)
          .getFirst()
          .readEntry();
    }
    Entry entry = input.readEntry();
    for (; input.hasOlderPart(); entry = input.readEntry()) {
      newerParts.addFirst(writePart(requireNonNull(entry)));
    }
    return entry;
  }

  @Override
  public void close() {
    if (writer != null) {
      resources.files().deleteSpillFile(writer.getName());
    }
  }

  private Run writePart(Entry part) {
    try {
      if (writer == null) {
        writer = resources.files().createSpillFile();
      }
      return requireNonNull(
          writer.writeRun(new ArrayDeque<>(List.of(part))::poll, KeyGroupRange.ALL));
    } catch (IOException exception) {
      throw new UncheckedIOException(
          "cannot spill state to " + resources.files().getDirectory(), exception);
    }
  }
}
