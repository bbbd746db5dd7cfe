package io.weir.connector.kafka.source;

import io.weir.api.connector.SourceRecord;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A step before the runtime takes a record, for a decoder that needs more than the value. */
@FunctionalInterface
public interface RecordPreparer {
  /**
   * Returns null if the runtime can take {@code record}, which this call may have changed.
   * Otherwise returns the request after which the call is repeated.
   */
  @Nullable CompletableFuture<?> prepareRecord(SourceRecord record);

  /** Announces that the records of {@code partition} follow, from {@code startOffset} on. */
  default void addPartition(int partition, long startOffset) {}
}
