package io.weir.simulation;

import io.weir.api.connector.IncrementalWriter;
import io.weir.api.connector.SinkWriter;
import io.weir.store.MemoryStore;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;

/** Publishes all appended chunks with the next publication, and checks the order of the calls. */
final class SimulatedIncrementalWriter extends SimulatedPipeline implements IncrementalWriter {
  private final EventQueue queue;
  private final MemoryStore.FaultInjector faults;
  private long appendedSequence;

  SimulatedIncrementalWriter(
      SinkWriter writer,
      NavigableMap<Long, byte[]> unconfirmedChunks,
      EventQueue queue,
      MemoryStore.FaultInjector faults) {
    super(writer, unconfirmedChunks);
    this.queue = queue;
    this.faults = faults;
  }

  @Override
  public long getPublishedSequence() {
    return publishedSequence;
  }

  @Override
  public boolean appendChunks(List<byte[]> chunks, long lastSequence, Duration timeout)
      throws IOException {
    faults.injectFault();
    long sequence = lastSequence - chunks.size();
    if (sequence != Math.max(publishedSequence, appendedSequence)) {
      queue.reportViolation(
          "P2: sequence=%d does not continue appendedSequence=%d"
              .formatted(sequence + 1, appendedSequence));
    }
    for (byte[] chunk : chunks) {
      announceChunk(chunk, ++sequence);
    }
    appendedSequence = lastSequence;
    return true;
  }

  @Override
  public void discardChunks() throws IOException {
    faults.injectFault();
    appendedSequence = 0;
  }

  @Override
  public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
    if (appendedSequence > Math.max(publishedSequence, committedSequence)) {
      queue.reportViolation(
          "P2: appendedSequence=%d exceeds committedSequence=%d"
              .formatted(appendedSequence, committedSequence));
    }
    super.publishChunks(chunks, lastSequence);
  }
}
