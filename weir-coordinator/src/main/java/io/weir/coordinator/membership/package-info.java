/** Checks that nodes belong to one cluster and one store, and decides when a replica may join. */
package io.weir.coordinator.membership;
