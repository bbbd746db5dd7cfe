/** Fetches a topic's partitions, checks their positions and commits their offsets. Internal. */
package io.weir.connector.kafka.source;
