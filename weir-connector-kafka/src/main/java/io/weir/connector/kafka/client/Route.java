package io.weir.connector.kafka.client;

import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractRequest;

/** Which of a client's connections to a broker carries a request. */
public enum Route {
  /** Any connection of the {@link ConnectionPool}, so requests have no order. */
  SHARED,

  /** The client's own connection, whose requests are answered in order. */
  DATA,

  /** A second connection of the client, for fetches that would delay those on {@link #DATA}. */
  ISOLATED;

  static Route selectDefault(AbstractRequest.Builder<?> request) {
    return request.apiKey() == ApiKeys.FETCH || request.apiKey() == ApiKeys.PRODUCE ? DATA : SHARED;
  }
}
