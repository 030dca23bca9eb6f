/**
 * Tells a site's operator what is wrong. {@link org.muster.peer.health.HealthMonitor} gathers the
 * {@link org.muster.peer.health.HealthReport}, which say what follows from them; {@link
 * org.muster.peer.health.HealthCalls} serves that to people, load balancers and Prometheus.
 */
package org.muster.peer.health;
