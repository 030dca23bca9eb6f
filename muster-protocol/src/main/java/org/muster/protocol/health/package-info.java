/**
 * What this peer believes about the health of others. A query's roles ask {@link
 * org.muster.protocol.health.PeerHealth}, and never the failure detector or the links.
 */
package org.muster.protocol.health;
