/**
 * Tells a site that its own disk has gone back in time.
 *
 * <p>A disk that was restored from an older copy looks intact from inside, so the knowledge has to
 * live elsewhere. A site announces each snapshot to the members nearest its ID, its witnesses,
 * before it acknowledges the batch or lets an answer count it. When it starts, it asks them what
 * they remember, and is not counted until it has compared the word of a quorum with its disk. If a
 * noted batch is gone, the site is recovering until its operator accepts the loss. {@link
 * org.muster.protocol.recovery.Recovery} is the entry point.
 */
package org.muster.protocol.recovery;
