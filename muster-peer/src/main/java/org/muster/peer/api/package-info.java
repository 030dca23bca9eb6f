/**
 * The HTTP API that a site offers its own users, as docs/api.md describes it.
 *
 * <p>{@link org.muster.peer.api.Routes} is the table of calls, and checks tokens. Each {@code
 * *Calls} class adds a few related ones. They reach the running peer only through {@link
 * org.muster.peer.api.Questions} and {@link org.muster.peer.api.SiteView}, which other protocols
 * can use too.
 */
package org.muster.peer.api;
