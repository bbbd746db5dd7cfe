/** The descriptions of jobs, deployments and stored objects that coordinators and workers share. */
package io.weir.protocol.job;
