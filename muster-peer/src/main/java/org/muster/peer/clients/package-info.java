/**
 * The bounds that the HTTP and PostgreSQL ports share, so that no client can take a port's
 * connections or the peer's memory from the others.
 */
package org.muster.peer.clients;
