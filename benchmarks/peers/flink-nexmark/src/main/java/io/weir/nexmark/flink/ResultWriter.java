package io.weir.nexmark.flink;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.util.ByteArrayBuilder;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.SerializationFeature;
import io.weir.nexmark.model.Bid;
import io.weir.nexmark.model.Result;
import io.weir.nexmark.model.Topics;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.flink.api.common.serialization.SerializationSchema;
import org.apache.flink.connector.kafka.sink.KafkaRecordSerializationSchema;
import org.apache.kafka.clients.producer.ProducerRecord;

/** Writes results with one reused Jackson generator, and bids, the most frequent, field by field. */
final class ResultWriter<T extends Result> implements SerializationSchema<T> {
  private static final long serialVersionUID = 1;
  private static final ObjectMapper MAPPER =
      new ObjectMapper()
          .setPropertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .disable(SerializationFeature.FLUSH_AFTER_WRITE_VALUE);

  private transient ByteArrayBuilder buffer;
  private transient JsonGenerator generator;

  @Override
  public void open(InitializationContext context)
      throws IOException {
    buffer = new ByteArrayBuilder();
    generator = MAPPER.createGenerator(buffer);
    generator.setRootValueSeparator(null);
  }

  @Override
  public byte[] serialize(T result) {
    try {
      buffer.reset();
      if (result instanceof Bid bid) {
        writeBid(bid);
      } else {
        generator.writeObject(result);
      }
      generator.flush();
      return buffer.toByteArray();
    } catch (IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  private void writeBid(Bid bid) throws IOException {
    generator.writeStartObject();
    generator.writeNumberField("auction", bid.auction());
    generator.writeNumberField("bidder", bid.bidder());
    generator.writeNumberField("price", bid.price());
    generator.writeNumberField("date_time", bid.dateTime());
    generator.writeStringField("extra", bid.extra());
    generator.writeEndObject();
  }
}
