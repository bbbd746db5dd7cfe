package io.weir.runtime.operator.sink;

import io.weir.api.connector.RecordDiverter.RefusedRecord;
import io.weir.api.connector.RecordRefusedException;
import io.weir.api.connector.SinkWriter;
import io.weir.protocol.job.Repair;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.util.List;

/** Passes a shard's chunks to its writer, and diverts or reports the records that it refuses. */
final class RefusalHandler {
  /** Only an exception from its diverter makes a writer abandon a publication. */
  private static final class RecordsDivertedException extends IOException {
    private static final long serialVersionUID = 1;
  }

  private final OperatorContext context;
  private final ShardIdentity shard;
  private final long divertSequence;

  /** The last chunk of a publication that the destination has refused. */
  private long refusedSequence;

  /** The last chunk whose refused records this attempt has stored, and their contents. */
  private long divertedSequence;

  private List<String> divertedContents = List.of();

  RefusalHandler(OperatorContext context, ShardIdentity shard, long divertSequence) {
    this.context = context;
    this.shard = shard;
    this.divertSequence = divertSequence;
  }

  /**
   * Returns true if the chunk after {@code publishedSequence} needs {@link
   * #publishAcceptedRecords}.
   */
  boolean mustDivertRecords(long publishedSequence) {
    return publishedSequence < Math.min(refusedSequence, divertSequence);
  }

  /**
   * Returns false, which requires a new claim, once it has stored the refused records: see {@link
   * Diversion}.
   */
  boolean publishAcceptedRecords(SinkWriter writer, byte[] chunk, long sequence)
      throws IOException {
    try {
      writer.publishAcceptedRecords(
          chunk,
          sequence,
          records -> {
            List<String> contents = records.stream().map(RefusedRecord::content).toList();
            if (divertedSequence != sequence || !divertedContents.equals(contents)) {
              new DivertedRecords(context, sequence).divertRecords(records);
              divertedContents = contents;
              divertedSequence = sequence;
              throw new RecordsDivertedException();
            }
          });
    } catch (RecordsDivertedException _) {
      return false;
    }
    return true;
  }

  /** Returns false, which requires a new claim, after a refusal that a repair allows to divert. */
  boolean publishAllRecords(
      SinkWriter writer, List<byte[]> chunks, long publishedSequence, long lastSequence)
      throws IOException {
    try {
      writer.publishChunks(chunks, lastSequence);
      return true;
    } catch (RecordRefusedException exception) {
      refusedSequence = lastSequence;
      if (publishedSequence < divertSequence) {
        return false;
      }
      throw new RecordRefusedException(
          "%s: the destination refuses a committed record. Make it accept the record, or run `%s` to move the record to the store's %s and publish the rest: %s"
              .formatted(
                  shard,
                  shard.formatCommand(Repair.Action.DIVERT_RECORD),
                  StoreLayout.getDivertedPrefix(context.deployment().job().id()),
                  exception.getMessage()),
          exception);
    }
  }
}
