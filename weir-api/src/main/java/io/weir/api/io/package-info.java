/** Byte buffers, the interfaces that encode and decode records, and the backoff of retries. */
package io.weir.api.io;
