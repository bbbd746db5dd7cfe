/**
 * Declares and accesses keyed state, and writes the initial state of a built savepoint. See
 * docs/state.md.
 */
package io.weir.api.state;
