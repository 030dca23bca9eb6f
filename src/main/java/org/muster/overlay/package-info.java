/**
 * Turns links into something a protocol can stand on: who owns a key ({@link
 * org.muster.overlay.Cells}), who seems to be alive ({@link org.muster.overlay.Links}), and calls
 * that outlast lost frames and restarts ({@link org.muster.overlay.Calls}).
 *
 * <p>Nothing here is needed for a right answer. Two peers may both believe that they own a key, and
 * a live peer may be suspected; either only costs time.
 */
package org.muster.overlay;
