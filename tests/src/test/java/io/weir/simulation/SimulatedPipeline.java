package io.weir.simulation;

import io.weir.api.connector.PipelinedWriter;
import io.weir.api.connector.RecordDiverter;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.SinkWriter;
import java.io.IOException;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/** Follows each publication with all the later chunks that the runtime's announcements permit. */
class SimulatedPipeline implements PipelinedWriter {
  private final SinkWriter writer;
  private final NavigableMap<Long, byte[]> announced = new TreeMap<>();
  private final NavigableMap<Long, byte[]> unconfirmedChunks;
  long committedSequence;
  long publishedSequence;

  /** {@code unconfirmedChunks} holds each chunk published ahead, until a call for it succeeds. */
  SimulatedPipeline(SinkWriter writer, NavigableMap<Long, byte[]> unconfirmedChunks) {
    this.writer = writer;
    this.unconfirmedChunks = unconfirmedChunks;
    publishedSequence = writer.getPublishedSequence();
  }

  @Override
  public long getPublishedSequence() {
    return writer.getPublishedSequence();
  }

  @Override
  public void announceChunk(byte[] chunk, long sequence) {
    announced.put(sequence, chunk);
  }

  @Override
  public void announceCommit(long sequence) {
    committedSequence = sequence;
  }

  @Override
  public void publishChunks(List<byte[]> chunks, long lastSequence) throws IOException {
    if (publishedSequence < lastSequence) {
      int start = (int) Math.max(0, publishedSequence - (lastSequence - chunks.size()));
      writer.publishChunks(chunks.subList(start, chunks.size()), lastSequence);
      publishedSequence = lastSequence;
    }
    try {
      while (publishedSequence < committedSequence
          && announced.containsKey(publishedSequence + 1)) {
        publishedSequence++;
        writer.publishChunks(List.of(announced.get(publishedSequence)), publishedSequence);
        unconfirmedChunks.put(publishedSequence, announced.get(publishedSequence));
      }
    } catch (RecordRefusedException exception) {
      throw new IOException(exception);
    }
    announced.headMap(publishedSequence, true).clear();
    unconfirmedChunks.headMap(lastSequence, true).clear();
  }

  @Override
  public void publishAcceptedRecords(byte[] chunk, long sequence, RecordDiverter diverter)
      throws IOException {
    writer.publishAcceptedRecords(chunk, sequence, diverter);
    publishedSequence = sequence;
  }

  @Override
  public void close() {
    writer.close();
  }
}
