/** Restores the order of records behind a shuffle, by frontier or by stamp. */
package io.weir.runtime.operator.order;
