/**
 * The rules that decide whether a graph can continue from the state of an earlier plan, in an
 * update or from a savepoint. An accepted change alters no past result and erases no state without
 * the user's consent. A refusal is an IllegalArgumentException that says how to proceed.
 */
package io.weir.runtime.upgrade;
