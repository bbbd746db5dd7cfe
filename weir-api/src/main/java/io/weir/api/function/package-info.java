/** The functions that a job passes to operators, and the contexts of their calls. */
package io.weir.api.function;
