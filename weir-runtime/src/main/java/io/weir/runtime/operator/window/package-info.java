/** Stores the input of windows by pane or session, and fires each window when it closes. */
package io.weir.runtime.operator.window;
