/**
 * Answers, named by their content and kept by many peers.
 *
 * <p>{@link org.muster.protocol.answers.AnswerCodec} gives an answer its ID and encrypts it. {@code
 * Placing} puts it on the disks of its keepers, {@code Lookup} finds it again, and {@code Repair}
 * keeps enough copies as peers and disks come and go.
 */
package org.muster.protocol.answers;
