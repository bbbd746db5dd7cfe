/** A worker's side of the coordinator protocol. */
package io.weir.runtime.session;
