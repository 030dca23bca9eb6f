/**
 * Who may use a site's own servers: its tokens, and the rule that they never travel in the clear.
 */
package org.muster.peer.access;
