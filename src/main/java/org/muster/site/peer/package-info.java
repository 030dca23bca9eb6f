/**
 * Puts the parts together as a real peer: sockets, disks and threads under the protocol, and the
 * API above it. Start at {@link org.muster.site.peer.Peer}.
 *
 * <p>A real site runs one peer in a process. A test may run a hundred, which then share only {@link
 * org.muster.site.peer.Commons}, and still talk to one another over TLS.
 */
package org.muster.site.peer;
