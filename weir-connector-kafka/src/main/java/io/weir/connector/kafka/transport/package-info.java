/** The topics of the edge transport and of the checkpoint log. Internal. */
package io.weir.connector.kafka.transport;
