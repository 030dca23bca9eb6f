/**
 * A running peer, and all that its own users see of it: the servers for clients, its configuration,
 * and its rules on what may leave. Start at {@link org.muster.peer.process.Peer}.
 */
package org.muster.peer;
