/**
 * Tells a site's operator what is wrong. {@link org.muster.health.Checkup} gathers the {@link
 * org.muster.health.Vitals}, which say what follows from them; {@link
 * org.muster.health.HealthCalls} serves that to people, load balancers and Prometheus.
 */
package org.muster.health;
