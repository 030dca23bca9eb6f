/**
 * Assembles a real peer, with sockets, disks and threads below the protocol and the API above it.
 * Start at {@link org.muster.peer.process.Peer}.
 *
 * <p>A real site runs one peer in a process. A test may run a hundred, which then share only {@link
 * org.muster.peer.process.SharedResources}, and still talk to one another over TLS.
 */
package org.muster.peer.process;
