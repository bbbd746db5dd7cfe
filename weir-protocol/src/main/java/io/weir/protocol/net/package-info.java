/** The messaging interfaces that the real and the simulated network implement. */
package io.weir.protocol.net;
