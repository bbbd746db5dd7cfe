/** The caches and rate limits for reads from the store. */
package io.weir.state.cache;
