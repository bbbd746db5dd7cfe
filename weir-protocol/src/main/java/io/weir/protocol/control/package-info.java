/** The messages between workers and coordinators, and the measurements that they carry. */
package io.weir.protocol.control;
