/** Calls of external services, and the records that wait for them. */
package io.weir.runtime.operator.async;
