package io.weir.connector.kafka.source;

import io.weir.connector.kafka.client.Route;
import org.apache.kafka.common.Node;

/** A connection of a {@link TopicFetcher}, which has at most one fetch in flight. */
record FetchTarget(Node broker, Route route) {}
