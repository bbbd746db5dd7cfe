/** The object stores in a directory and in memory, and the lookup of a store by its location. */
package io.weir.store;
