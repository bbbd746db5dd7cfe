/** The FIFO channels between tasks, with their frames, credits, markers and compression. */
package io.weir.runtime.channel;
