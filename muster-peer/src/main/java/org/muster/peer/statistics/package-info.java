/**
 * Samples the site's own logs, from which the planner estimates costs. No sample leaves the site.
 */
package org.muster.peer.statistics;
