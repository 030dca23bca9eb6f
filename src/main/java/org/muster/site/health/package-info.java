/**
 * Tells a site's operator what is wrong. {@link org.muster.site.health.Checkup} gathers the {@link
 * org.muster.site.health.Vitals}, which say what follows from them; {@link
 * org.muster.site.health.HealthCalls} serves that to people, load balancers and Prometheus.
 */
package org.muster.site.health;
