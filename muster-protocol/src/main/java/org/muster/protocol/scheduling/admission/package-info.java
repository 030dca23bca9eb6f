/**
 * Measures the pact's load, and decides whether it has time for a query.
 *
 * <p>Each peer counts its own queries ({@link org.muster.protocol.scheduling.admission.OwnLoad}),
 * and adds the counts to frames that it sends anyway. Each pools those that it hears ({@link
 * org.muster.protocol.scheduling.admission.PactLoad}), and judges the result by one rule ({@link
 * org.muster.protocol.scheduling.admission.Window}).
 */
package org.muster.protocol.scheduling.admission;
