/**
 * The keys, blobs and snapshots that the state packages and the runtime exchange. See
 * docs/guide/state.md.
 */
package io.weir.state;
