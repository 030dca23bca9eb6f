package org.muster.runtime.transport;

/**
 * One link that is up, for operators.
 *
 * @param clockAheadMillis the other site's clock less this one's, give or take the network's delay
 * @param release the version of Muster that the other site says that it runs
 */
public record LinkReport(String site, long clockAheadMillis, String release) {}
