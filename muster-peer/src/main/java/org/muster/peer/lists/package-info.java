/** The lists that a peer keeps fresh from a URL or a file, and that its site reads as tables. */
package org.muster.peer.lists;
