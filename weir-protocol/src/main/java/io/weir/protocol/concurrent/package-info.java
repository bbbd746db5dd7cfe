/**
 * Scheduling, mailboxes and backoff. A simulation replaces the scheduler, and with it the clock.
 */
package io.weir.protocol.concurrent;
