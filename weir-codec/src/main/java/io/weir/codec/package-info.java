/**
 * Derives binary codecs, schemas and in-place mergers from Java types. See docs/reference/types.md.
 */
package io.weir.codec;
