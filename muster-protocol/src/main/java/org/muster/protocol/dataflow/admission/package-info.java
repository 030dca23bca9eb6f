/**
 * Measures the pact's load, and decides whether it has time for one more query.
 *
 * <p>Each peer counts its own queries ({@link org.muster.protocol.dataflow.admission.OwnLoad}), and
 * adds the counts to frames that it sends anyway. Each pools those that it hears ({@link
 * org.muster.protocol.dataflow.admission.PactLoad}), and judges by the result ({@link
 * org.muster.protocol.dataflow.admission.Admission}).
 */
package org.muster.protocol.dataflow.admission;
