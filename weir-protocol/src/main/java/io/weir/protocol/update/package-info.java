/** What coordinators and workers share to check an update or a restore against stored state. */
package io.weir.protocol.update;
