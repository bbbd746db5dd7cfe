/** A worker's side of the control protocol, and that protocol's messages. */
package io.weir.coordinator.session;
