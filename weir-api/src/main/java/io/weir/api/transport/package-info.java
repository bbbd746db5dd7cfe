/**
 * The interfaces of byte stream transports and log transports. See docs/internals/transports.md.
 */
package io.weir.api.transport;
