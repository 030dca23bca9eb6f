/**
 * Turns links into something a protocol can stand on: who owns a key ({@link
 * org.muster.protocol.overlay.Cells}), who seems to be alive ({@link
 * org.muster.protocol.overlay.FailureDetector}), and calls that outlast lost frames and restarts
 * ({@link org.muster.protocol.overlay.Calls}).
 *
 * <p>Nothing here is needed for a right answer. Two peers may both believe that they own a key, and
 * a live peer may be suspected; either only costs time.
 *
 * <p>A site is {@code TRUSTED} until it is {@code PROBED}, or {@code DOUBTED} on a neighbour's
 * word. It is then suspected: as {@code SILENT} after a timeout, or as {@code REFUSED} if a dial
 * fails. A silent site is {@code STALLED} while its machine acknowledges frames. A refused
 * neighbour is {@code GONE} while most others are linked. Any sign of life makes a site trusted
 * again.
 *
 * <p>Silent and refused sites are retried directly, through a neighbour and on fresh links. A
 * stalled one is retried only on the link that exists, and a gone one seldom, since it will dial
 * when it starts. All retries share one allowance ({@code Retries}). A link is probed only if a
 * call waits on it and it has fallen silent ({@code Watch}). A probe names all the link's calls,
 * and so finds the lost ones.
 */
package org.muster.protocol.overlay;
