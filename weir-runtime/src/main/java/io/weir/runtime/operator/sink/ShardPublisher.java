package io.weir.runtime.operator.sink;

import io.weir.api.connector.FencedException;
import io.weir.api.connector.Sink;
import io.weir.api.connector.SinkWriter;
import io.weir.protocol.concurrent.Mailbox;
import io.weir.protocol.job.SecretMask;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.operator.OperatorException;
import io.weir.state.Blob;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes the blocking calls of one sink shard, one at a time and off the task's thread. */
final class ShardPublisher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ShardPublisher.class);
  private static final long MAX_BACKOFF_MILLIS = 1000;

  /** Outlasts a leader election. In a longer outage, no transaction stays open. */
  private static final long MAX_PREPARED_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long CONFIRMATION_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final OperatorContext context;
  private final Sink<?> sink;
  private final LongConsumer publicationListener;
  private final Mailbox mailbox;
  private volatile boolean closed;
  private @Nullable SinkWriter writer;
  private volatile long publishedSequence;
  private int failureCount;

  /**
   * Creates a publisher that calls {@code publicationListener} in the task, with the last published
   * sequence.
   */
  ShardPublisher(OperatorContext context, Sink<?> sink, LongConsumer publicationListener) {
    this.context = context;
    this.sink = sink.withDefaultShardCount(context.vertex().parallelism());
    this.publicationListener = publicationListener;
    this.mailbox = new Mailbox(context.scheduler()::executeBlocking);
  }

  /**
   * Opens the writer if necessary, and publishes those of the committed {@code chunks} that the
   * destination lacks.
   */
  void publishChunks(List<Blob> chunks, long lastSequence) {
    chunks.forEach(Blob::retainBlob);
    mailbox.execute(() -> attemptPublication(chunks, lastSequence));
  }

  /**
   * Lets an idle writer prepare the {@code chunks} of one uncommitted checkpoint, which must fit in
   * one publication.
   */
  void prepareChunks(List<Blob> chunks, long lastSequence) {
    chunks.forEach(Blob::retainBlob);
    mailbox.execute(() -> attemptPreparation(chunks, lastSequence));
  }

  void close() {
    closed = true;
    mailbox.execute(this::closeWriter);
  }

  private void attemptPreparation(List<Blob> chunks, long lastSequence) {
    try {
      if (!closed && writer != null && lastSequence - chunks.size() == publishedSequence) {
        writer.prepareChunks(chunks.stream().map(Blob::readBytes).toList(), lastSequence);
        context
            .scheduler()
            .scheduleAction(MAX_PREPARED_NANOS, () -> expirePreparation(lastSequence));
      }
    } catch (IOException | RuntimeException | LinkageError _) {
      // The publication repeats the work with a new writer, and reports an error that persists.
      closeWriter();
    }
    chunks.forEach(Blob::releaseBlob);
  }

  private void expirePreparation(long lastSequence) {
    if (publishedSequence < lastSequence) {
      mailbox.execute(
          () -> {
            if (publishedSequence < lastSequence) {
              closeWriter();
            }
          });
    }
  }

  private void attemptPublication(List<Blob> chunks, long lastSequence) {
    try {
      if (!closed) {
        long startNanos = context.scheduler().getNanoTime();
        writeChunks(chunks, lastSequence);
        LOGGER.debug(
            "sink={} publishMicros={}",
            context.vertex().id(),
            TimeUnit.NANOSECONDS.toMicros(context.scheduler().getNanoTime() - startNanos));
        failureCount = 0;
        scheduleConfirmation(publishedSequence);
        long sequence = publishedSequence;
        context.taskExecutor().execute(() -> publicationListener.accept(sequence));
      }
    } catch (FencedException exception) {
      failTask(new UncheckedIOException(exception.getMessage(), exception));
    } catch (IOException | UncheckedIOException exception) {
      closeWriter();
      long backoffMillis = Math.min(MAX_BACKOFF_MILLIS, 5L << Math.min(failureCount++, 10));
      logRetry(backoffMillis, exception);
      context
          .scheduler()
          .scheduleAction(
              TimeUnit.MILLISECONDS.toNanos(backoffMillis),
              () -> mailbox.execute(() -> attemptPublication(chunks, lastSequence)));
      return;
    } catch (RuntimeException | LinkageError exception) {
      failTask(exception);
    }
    chunks.forEach(Blob::releaseBlob);
  }

  /** A later publication makes the confirmation unnecessary. */
  private void scheduleConfirmation(long sequence) {
    context
        .scheduler()
        .scheduleAction(
            CONFIRMATION_DELAY_NANOS,
            () -> {
              if (!closed && publishedSequence == sequence) {
                mailbox.execute(this::attemptConfirmation);
              }
            });
  }

  private void attemptConfirmation() {
    try {
      if (!closed) {
        openWriter().confirmPublication();
      }
    } catch (FencedException exception) {
      failTask(new UncheckedIOException(exception.getMessage(), exception));
    } catch (IOException | UncheckedIOException exception) {
      closeWriter();
      logRetry(TimeUnit.NANOSECONDS.toMillis(CONFIRMATION_DELAY_NANOS), exception);
      scheduleConfirmation(publishedSequence);
    } catch (RuntimeException | LinkageError exception) {
      failTask(exception);
    }
  }

  private void logRetry(long delayMillis, Exception exception) {
    LOGGER.warn(
        "sink={} shard={} retries in {} ms: {}",
        context.vertex().id(),
        context.getTaskIndex(),
        delayMillis,
        new SecretMask(context.deployment().job().parameters()).maskText(exception.toString()));
  }

  /** Returns the open writer, or a new one. */
  private SinkWriter openWriter() throws IOException {
    if (writer == null) {
      writer = sink.openWriter(context.createConnectorContext(), context.getTaskIndex());
      publishedSequence = Math.max(publishedSequence, writer.getPublishedSequence());
    }
    return writer;
  }

  private void writeChunks(List<Blob> chunks, long lastSequence) throws IOException {
    SinkWriter current = openWriter();
    int missingCount = Math.clamp(lastSequence - publishedSequence, 0, chunks.size());
    if (missingCount > 0) {
      current.publishChunks(
          chunks.subList(chunks.size() - missingCount, chunks.size()).stream()
              .map(Blob::readBytes)
              .toList(),
          lastSequence);
      publishedSequence = lastSequence;
    }
  }

  private void failTask(Throwable failure) {
    context
        .taskExecutor()
        .execute(
            () -> {
              context.record().setDerived(0, 0);
              throw OperatorException.attribute(context.vertex().id(), failure);
            });
  }

  private void closeWriter() {
    SinkWriter closing = writer;
    writer = null;
    try {
      if (closing != null) {
        closing.close();
      }
    } catch (RuntimeException exception) {
      LOGGER.warn(
          "sink={} shard={} failed to close its writer",
          context.vertex().id(),
          context.getTaskIndex(),
          exception);
    }
  }
}
