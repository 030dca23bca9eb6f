/**
 * The store of answers, which are named by their content and replicated on many peers.
 *
 * <ul>
 *   <li>{@link org.muster.protocol.answers.AnswerCodec} gives an answer its ID and encrypts it, and
 *       {@link org.muster.protocol.answers.Copies} signs it. {@code Placement} ranks its replicas.
 *   <li>The asking peer ({@code Storing}) has a coordinator ({@code Placing}) send it to each
 *       {@code Replica}, and verifies their receipts. {@code Lookup} finds it again.
 *   <li>{@code Repair} offers what a peer holds, {@code RepairFetcher} fetches what it lacks, and
 *       {@code CopyValidator} checks that. {@code CatchUp} does so after a start, and {@code
 *       HandoffCleanup} deletes copies that belong elsewhere.
 *   <li>{@code ReplicaStore} holds the copies on disk, within the {@link
 *       org.muster.protocol.answers.AnswerLimits}.
 * </ul>
 *
 * <p>A large answer is never pushed: its receiver fetches it in parts once it has room ({@code
 * CopyTransfers}). Any member can offer a copy, so such a transfer keeps its room only for some
 * seconds while a new answer waits, and small answers never wait for one.
 */
package org.muster.protocol.answers;
