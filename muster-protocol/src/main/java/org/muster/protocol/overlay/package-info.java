/**
 * Turns links into something a protocol can stand on: who owns a key ({@link
 * org.muster.protocol.overlay.Cells}), who seems to be alive ({@link
 * org.muster.protocol.overlay.FailureDetector}), and calls that outlast lost frames and restarts
 * ({@link org.muster.protocol.overlay.Calls}).
 *
 * <p>Nothing here is needed for a right answer. Two peers may both believe that they own a key, and
 * a live peer may be suspected; either only costs time.
 */
package org.muster.protocol.overlay;
