/** Writes and reads runs, the immutable sorted files of keyed state. */
package io.weir.state.file;
