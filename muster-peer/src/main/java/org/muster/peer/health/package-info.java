/**
 * Tells a site's operator what is wrong. {@link org.muster.peer.health.HealthMonitor} gathers the
 * {@link org.muster.peer.health.HealthReport}, which derives the problems. {@link
 * org.muster.peer.health.HealthCalls} serves both to people, load balancers and Prometheus.
 */
package org.muster.peer.health;
