package io.weir.connector.kafka;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/** A request to a broker, and its outcome once {@link BrokerConnections} has polled it. */
final class PendingRequest {
  final AbstractRequest.Builder<?> builder;
  private @Nullable AbstractResponse response;
  private @Nullable Exception failure;

  PendingRequest(AbstractRequest.Builder<?> builder) {
    this.builder = builder;
  }

  boolean isDone() {
    return response != null || failure != null;
  }

  /** Returns the response of a request that is done, or throws its failure. */
  @SuppressWarnings({"unchecked", "TypeParameterUnusedInFormals"})
  <R extends AbstractResponse> R getResponse() throws IOException {
    if (failure instanceof IOException exception) {
      throw exception;
    }
    if (failure instanceof RuntimeException exception) {
      throw exception;
    }
    return (R) requireNonNull(response);
  }

  void setResponse(AbstractResponse response) {
    this.response = response;
  }

  /** {@code failure} is an IOException or unchecked. */
  void setFailure(Exception failure) {
    this.failure = failure;
  }
}
