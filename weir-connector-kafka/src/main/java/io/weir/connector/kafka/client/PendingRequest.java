package io.weir.connector.kafka.client;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/** A request to a broker, and the first outcome that any thread sets. */
public final class PendingRequest {
  final AbstractRequest.Builder<?> builder;
  private final Consumer<PendingRequest> listener;

  /** A response or an exception. */
  private final AtomicReference<@Nullable Object> outcome = new AtomicReference<>();

  PendingRequest(AbstractRequest.Builder<?> builder) {
    this(builder, _ -> {});
  }

  /** The thread that sets the outcome calls {@code listener}. */
  PendingRequest(AbstractRequest.Builder<?> builder, Consumer<PendingRequest> listener) {
    this.builder = builder;
    this.listener = listener;
  }

  boolean isDone() {
    return outcome.get() != null;
  }

  /** Returns the response of a request that is done, or throws its failure. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  public <R extends AbstractResponse> R getResponse() throws IOException {
    return switch (outcome.get()) {
      case AbstractResponse response -> (R) response;
      case IOException exception -> throw exception;
      case RuntimeException exception -> throw exception;
      case null, default -> throw new IllegalStateException(builder.apiKey() + " is not done");
    };
  }

  /** Returns 0 unless a response asks the client to pause. */
  int getThrottleMillis() {
    return outcome.get() instanceof AbstractResponse response ? response.throttleTimeMs() : 0;
  }

  void setResponse(AbstractResponse response) {
    setOutcome(response);
  }

  /** {@code failure} is an IOException or unchecked. */
  void setFailure(Exception failure) {
    setOutcome(failure);
  }

  /** A request that still waits for a shared connection is then never sent. */
  void cancelRequest() {
    if (!isDone()) {
      setFailure(new IOException(builder.apiKey() + " was cancelled"));
    }
  }

  private void setOutcome(Object value) {
    if (outcome.compareAndSet(null, value)) {
      listener.accept(this);
    }
  }
}
