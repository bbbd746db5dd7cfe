/**
 * Declares and accesses keyed state, and writes the initial state of a built savepoint. See
 * docs/guide/state.md.
 */
package io.weir.api.state;
