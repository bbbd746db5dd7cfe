/** The commands that operate jobs, savepoints and nodes through the HTTP API. */
package io.weir.cli.job;
