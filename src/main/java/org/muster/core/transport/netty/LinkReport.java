package org.muster.core.transport.netty;

/**
 * One link that is up, for operators.
 *
 * @param accepted the other site dialled, which shows that this peer's port can be reached
 * @param clockAheadMillis the other site's clock less this one's, give or take the network's delay
 */
public record LinkReport(String site, boolean accepted, long clockAheadMillis, Traffic traffic) {}
