/** Adds TLS to a byte stream transport. */
package io.weir.network.tls;
