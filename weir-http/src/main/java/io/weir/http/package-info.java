/**
 * The HTTP API's server and client, the Prometheus metrics and the UI's resources. See
 * docs/reference/http-api.md.
 */
package io.weir.http;
