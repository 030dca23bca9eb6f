/**
 * Spreads the roster's records and keeps them on disk.
 *
 * <p>One mechanism serves joining, catching up after a start, and publishing a record: the <em>roll
 * call</em>. It goes from a site to a coordinator, to a delegate in each cell, to every member.
 * Each member stores the records that it carries, and what each member knows comes back. {@link
 * org.muster.protocol.membership.Quorum} says when enough have answered, and why. Slow gossip
 * between neighbours reaches whoever missed a roll call.
 */
package org.muster.protocol.membership;
