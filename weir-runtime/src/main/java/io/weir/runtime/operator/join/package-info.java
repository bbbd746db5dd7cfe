/** Temporal joins, keyed or broadcast, and interval joins. */
package io.weir.runtime.operator.join;
