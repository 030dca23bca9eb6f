/**
 * A small, bounded HTTP server on Netty. It knows nothing of Muster but the shape of its errors.
 *
 * <p>A {@link org.muster.peer.http.RequestRouter} sees each request's headers before its body is
 * read, so a stranger cannot make a peer store anything. Any number of servers can share one
 * thread.
 */
package org.muster.peer.http;
