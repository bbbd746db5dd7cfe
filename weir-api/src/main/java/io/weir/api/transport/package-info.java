/** The interfaces of byte stream transports and log transports. See docs/transports.md. */
package io.weir.api.transport;
