/** Starts local PostgreSQL and SeaweedFS servers for tests. */
package io.weir.testing.server;
