/**
 * Decides when a question is given to the sites. The members are divided into a few {@link
 * org.muster.protocol.scheduling.admission.Lines}. An asking peer holds a {@link
 * org.muster.protocol.scheduling.admission.Ticket} at the {@link
 * org.muster.protocol.scheduling.admission.Keeper} of its line, whose {@link
 * org.muster.protocol.scheduling.admission.SeatWindow} lets in as many questions as can be finished
 * in time. The others wait at their asking peers, and cost the sites nothing.
 */
package org.muster.protocol.scheduling.admission;
