package io.weir.runtime.operator.sink;

import io.weir.api.connector.RecordDiverter;
import io.weir.api.io.ByteWriter;
import io.weir.api.io.Encoder;
import io.weir.codec.json.Json;
import io.weir.codec.json.JsonNaming;
import io.weir.protocol.job.JobSpec;
import io.weir.protocol.job.SecretMask;
import io.weir.protocol.job.StoreLayout;
import io.weir.runtime.operator.OperatorContext;
import java.io.IOException;
import java.util.List;
import java.util.UUID;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes the refused records of the chunk {@code sequence} to the store, as one object in JSON
 * Lines. A repeated publication replaces it if the same records are refused. Its name has their
 * digest, since a sink's sequences can start again.
 */
record DivertedRecords(OperatorContext context, long sequence) implements RecordDiverter {
  private static final Logger LOGGER = LoggerFactory.getLogger(DivertedRecords.class);

  @Override
  public void divertRecords(List<RefusedRecord> records) throws IOException {
    JobSpec job = context.deployment().job();
    var mask = new SecretMask(job.parameters());
    Encoder<RefusedRecord> encoder = Json.createEncoder(RefusedRecord.class, JsonNaming.SNAKE_CASE);
    var lines = new ByteWriter();
    var contents = new ByteWriter();
    for (RefusedRecord record : records) {
      encoder.encodeValue(
          new RefusedRecord(record.content(), mask.maskText(record.reason())), lines);
      lines.writeByte('\n');
      // The reason can differ in a retry.
      encoder.encodeValue(new RefusedRecord(record.content(), ""), contents);
    }
    String name =
        "%s-%s-%s-%s.jsonl"
            .formatted(
                context.vertex().id(),
                context.getTaskIndex(),
                StoreLayout.formatId(sequence),
                UUID.nameUUIDFromBytes(contents.toByteArray()));
    context.storage().writeDivertedRecords(name, lines.toByteArray());
    LOGGER.warn(
        "job={} sink={} diverted recordCount={} to the store's object={}",
        job.name(),
        context.vertex().id(),
        records.size(),
        StoreLayout.getDivertedPrefix(job.id()) + name);
  }
}
