/**
 * What peers say to one another, as state machines that touch no socket, clock or thread. {@link
 * org.muster.protocol.ProtocolStack} puts them together, in the same way for real peers and
 * simulated ones.
 */
package org.muster.protocol;
