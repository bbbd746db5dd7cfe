/** The byte stream transports over TCP and shared memory. */
package io.weir.network.transport;
