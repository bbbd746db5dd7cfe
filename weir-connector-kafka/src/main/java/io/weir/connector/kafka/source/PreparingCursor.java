package io.weir.connector.kafka.source;

import static java.util.Objects.requireNonNull;

import io.weir.api.connector.SourceCursor;
import io.weir.api.connector.SourceOutput;
import io.weir.api.connector.SourceRecord;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Passes each record through a {@link RecordPreparer}, and stops before one that must wait, unless
 * a repair drops it.
 */
final class PreparingCursor implements SourceCursor {
  private static final long RETRY_INTERVAL_MILLIS = 500;

  private final SourceCursor input;
  private final SourceRecord record;
  private final RecordPreparer preparer;
  private final Runnable wakeUp;

  /** Not null while {@link #record} waits. It completes once the preparer may be asked again. */
  private @Nullable CompletableFuture<?> retry;

  private @Nullable SourceOutput<?> output;
  private long lastOffset = -1;
  private volatile String stallCause = "";

  PreparingCursor(
      SourceCursor input, SourceRecord record, RecordPreparer preparer, Runnable wakeUp) {
    this.input = input;
    this.record = record;
    this.preparer = preparer;
    this.wakeUp = wakeUp;
  }

  /** Must follow the opening of other batches in the input. */
  void restartOffsets(SourceOutput<?> nextOutput) {
    output = nextOutput;
    lastOffset = -1;
  }

  @Override
  public boolean advanceRecord() throws IOException {
    if (retry == null ? !input.advanceRecord() : !retry.isDone()) {
      return false;
    }
    CompletableFuture<?> request = preparer.prepareRecord(record);
    if (request != null
        && !requireNonNull(output).isSkippedRecord(record.partition, record.offset)) {
      awaitRequest(request);
      return false;
    }
    if (retry != null) {
      retry = null;
      stallCause = "";
    }
    lastOffset = record.offset;
    return true;
  }

  /** Returns true if {@link #advanceRecord} has stopped before a record, and not at the end. */
  boolean isWaiting() {
    return retry != null;
  }

  /** Returns the offset of the last record that was passed on since the restart, or -1. */
  long getLastOffset() {
    return lastOffset;
  }

  String getStallCause() {
    return stallCause;
  }

  private void awaitRequest(CompletableFuture<?> request) {
    String position = "partition=%d offset=%d".formatted(record.partition, record.offset);
    var next = new CompletableFuture<@Nullable Void>();
    retry = next;
    var _ = next.thenRun(wakeUp);
    var _ =
        request.whenComplete(
            (_, failure) -> {
              if (failure == null) {
                next.complete(null);
              } else {
                Throwable cause =
                    failure instanceof CompletionException && failure.getCause() != null
                        ? failure.getCause()
                        : failure;
                stallCause = "the record at %s waits: %s".formatted(position, cause.getMessage());
                var _ = next.completeOnTimeout(null, RETRY_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
              }
            });
  }
}
