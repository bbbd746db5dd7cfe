/** Process functions, and the state access, timers and watermarks of all keyed operators. */
package io.weir.runtime.operator.keyed;
