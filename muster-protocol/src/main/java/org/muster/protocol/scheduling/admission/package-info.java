/**
 * Decides when questions start. Each holds a {@link
 * org.muster.protocol.scheduling.admission.Ticket} at the two keepers of the pact's {@link
 * org.muster.protocol.scheduling.admission.Line}. Nobody else drops work for lack of time.
 */
package org.muster.protocol.scheduling.admission;
