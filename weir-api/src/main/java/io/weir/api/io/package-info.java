/** Byte buffers, and the interfaces that encode and decode records. */
package io.weir.api.io;
