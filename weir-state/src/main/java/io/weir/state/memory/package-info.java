/** The off-heap hash tables of keyed state, and their memory accounting. */
package io.weir.state.memory;
