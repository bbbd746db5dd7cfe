/** Publishes a shard's chunks in transactions, and recovers its progress. Internal. */
package io.weir.connector.kafka.sink;
