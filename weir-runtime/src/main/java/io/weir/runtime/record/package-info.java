/** The encoding of a record on a channel, with its times, origin and stamp. */
package io.weir.runtime.record;
