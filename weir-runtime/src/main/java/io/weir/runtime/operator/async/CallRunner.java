package io.weir.runtime.operator.async;

import static java.util.Objects.requireNonNull;

import io.weir.api.AsyncOptions;
import io.weir.api.function.AsyncFunction;
import io.weir.api.io.Codec;
import io.weir.protocol.concurrent.Scheduler;
import io.weir.runtime.operator.OperatorContext;
import io.weir.runtime.record.CurrentRecord;
import io.weir.runtime.record.RecordCursor;
import io.weir.runtime.record.Records;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Starts, times out and repeats the attempts of each call, until that has a result. */
final class CallRunner {
  private static final int STEPS_PER_CALL = 256;

  /** The thread that completes its future publishes the outcome through {@code completed}. */
  private final class Attempt implements BiConsumer<Object, Throwable> {
    final Call call;
    final CompletableFuture<Object> future;
    final long deadlineNanos;
    boolean ended;
    @Nullable Object result;
    @Nullable Throwable failure;

    Attempt(Call call, CompletableFuture<Object> future, long deadlineNanos) {
      this.call = call;
      this.future = future;
      this.deadlineNanos = deadlineNanos;
    }

    @Override
    public void accept(@Nullable Object value, @Nullable Throwable exception) {
      result = value;
      failure = exception;
      completed.add(this);
      context.wakeUp().run();
    }
  }

  private final OperatorContext context;
  private final Scheduler scheduler;
  private final AsyncFunction<Object, Object> function;
  private final AsyncOptions options;
  private final long timeoutNanos;
  private final Codec<Object> valueCodec;
  private final RecordCursor cursor;
  private final Queue<Attempt> completed = new ConcurrentLinkedQueue<>();

  /** By deadline. An ended attempt leaves once those before it have ended. */
  private final ArrayDeque<Attempt> attempts = new ArrayDeque<>();

  private final PriorityQueue<Call> retries =
      new PriorityQueue<>((first, second) -> Long.signum(first.retryNanos - second.retryNanos));

  private final Consumer<Call> resultListener;
  private boolean opened;

  /** The time of the latest scheduled wake-up, which is pending while this is in the future. */
  private long wakeUpNanos;

  CallRunner(
      OperatorContext context,
      AsyncFunction<Object, Object> function,
      AsyncOptions options,
      Codec<Object> valueCodec,
      Consumer<Call> resultListener) {
    this.resultListener = resultListener;
    this.context = context;
    this.scheduler = context.scheduler();
    this.function = function;
    this.options = options;
    this.timeoutNanos = options.timeout().toNanos();
    this.valueCodec = valueCodec;
    cursor = new RecordCursor(context.record());
    wakeUpNanos = scheduler.getNanoTime();
  }

  void startCall(Call call) {
    if (!opened) {
      function.open();
      opened = true;
    }
    call.startNanos = scheduler.getNanoTime();
    startAttempt(call, call.startNanos);
  }

  /**
   * Handles a part of the completions, timeouts and due retries. Returns true if there were any.
   */
  boolean advanceCalls() {
    long nowNanos = scheduler.getNanoTime();
    int stepCount = 0;
    while (stepCount < STEPS_PER_CALL
        && (finishAttempt(nowNanos) || expireAttempt(nowNanos) || retryCall(nowNanos))) {
      stepCount++;
    }
    if (!attempts.isEmpty()) {
      scheduleWakeUp(attempts.getFirst().deadlineNanos, nowNanos);
    }
    if (!retries.isEmpty()) {
      scheduleWakeUp(retries.element().retryNanos, nowNanos);
    }
    return stepCount > 0;
  }

  void close() {
    attempts.forEach(attempt -> attempt.future.cancel(true));
    if (opened) {
      function.close();
    }
  }

  private void startAttempt(Call call, long nowNanos) {
    Object value = readValue(call);
    // Another thread may read it, while the task continues with other records.
    var metadata = new CurrentRecord(context.getTaskIndex());
    metadata.copyFrom(context.record());
    CompletableFuture<Object> future =
        requireNonNull(function.startCall(value, metadata), "future is null");
    var attempt = new Attempt(call, future, nowNanos + timeoutNanos);
    attempts.add(attempt);
    var _ = future.whenComplete(attempt);
  }

  private boolean finishAttempt(long nowNanos) {
    Attempt attempt = completed.poll();
    if (attempt == null) {
      return false;
    }
    if (attempt.ended) {
      return true;
    }
    attempt.ended = true;
    Throwable failure = attempt.failure;
    if (failure == null) {
      setResult(attempt.call, attempt.result);
    } else {
      Throwable cause = failure instanceof CompletionException ? failure.getCause() : null;
      handleFailure(attempt.call, cause == null ? failure : cause, nowNanos);
    }
    return true;
  }

  private boolean expireAttempt(long nowNanos) {
    while (!attempts.isEmpty() && attempts.getFirst().ended) {
      attempts.removeFirst();
    }
    Attempt first = attempts.peekFirst();
    if (first == null || nowNanos - first.deadlineNanos < 0) {
      return false;
    }
    first.ended = true;
    first.future.cancel(true);
    handleFailure(
        first.call,
        new TimeoutException("no result within timeoutMillis=" + options.timeout().toMillis()),
        nowNanos);
    return true;
  }

  private boolean retryCall(long nowNanos) {
    if (retries.isEmpty() || nowNanos - retries.element().retryNanos < 0) {
      return false;
    }
    startAttempt(retries.remove(), scheduler.getNanoTime());
    return true;
  }

  private void handleFailure(Call call, Throwable cause, long nowNanos) {
    long delayMillis = options.backoff().computeDelayMillis(call.failureCount);
    call.failureCount = Math.min(call.failureCount + 1, AsyncOptions.UNLIMITED - 1);
    call.lastFailure = cause;
    if (call.failureCount >= options.maxAttemptCount()) {
      setResult(call, function.handleFailure(readValue(call), cause));
    } else {
      call.retryNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(delayMillis);
      retries.add(call);
    }
  }

  private void setResult(Call call, @Nullable Object result) {
    if (result == null) {
      Records.readMetadata(call.segment.getArray(), call.position, context.record());
      throw new NullPointerException(
          "the result of a call is null: return a record that states its absence");
    }
    call.result = result;
    call.lastFailure = null;
    resultListener.accept(call);
  }

  /** Also makes the call's record the current one, whose position a failure of the job names. */
  private Object readValue(Call call) {
    byte[] array = call.segment.getArray();
    cursor.wrapRange(array, call.position, array.length);
    cursor.advance();
    Object value = valueCodec.readValue(cursor.getValue());
    cursor.releaseArray();
    return value;
  }

  private void scheduleWakeUp(long dueNanos, long nowNanos) {
    if (wakeUpNanos - nowNanos <= 0 || dueNanos - wakeUpNanos < 0) {
      wakeUpNanos = dueNanos;
      scheduler.scheduleAction(Math.max(0, dueNanos - nowNanos), context.wakeUp());
    }
  }
}
