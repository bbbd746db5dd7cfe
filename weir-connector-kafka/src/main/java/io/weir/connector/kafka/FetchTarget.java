package io.weir.connector.kafka;

import org.apache.kafka.common.Node;

/** A connection of a {@link TopicFetcher}, which has at most one fetch in flight. */
record FetchTarget(Node broker, Route route) {}
