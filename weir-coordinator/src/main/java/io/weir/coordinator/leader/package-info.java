/** Assembles the other packages for each leadership period, and offers the operations on jobs. */
package io.weir.coordinator.leader;
