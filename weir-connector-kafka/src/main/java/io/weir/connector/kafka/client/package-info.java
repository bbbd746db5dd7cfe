/**
 * Connections to Kafka's brokers, and the requests and record batches that the other packages
 * share. Internal.
 */
package io.weir.connector.kafka.client;
