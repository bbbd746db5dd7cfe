/** Releases, and the format versions in which they exchange messages and store records. */
package io.weir.protocol.format;
