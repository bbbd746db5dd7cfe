/** Kafka as a source, an exactly-once sink, an edge transport and a checkpoint log. */
package io.weir.connector.kafka;
