/** Derives JSON decoders and encoders from record types. */
package io.weir.codec.json;
