/**
 * Who vouches for what in an answer, so that a member that lies can be found afterwards.
 *
 * <p>A site signs its contribution, and its custodian checks and keeps that signature. A custodian
 * signs its seal, and the root signs the rows and the manifest. Only the last two kinds go into the
 * answer: a signature of every site would make it several times larger.
 */
package org.muster.core.attestation;
