/**
 * The signed statements behind an answer. They let a false line of a manifest be traced to its
 * signer.
 *
 * <p>A site signs its contribution, and its aggregator checks and keeps that signature. An
 * aggregator signs its seal, and the root signs the rows and the manifest. Only the last two kinds
 * go into the answer: a signature of every site would make it several times larger.
 */
package org.muster.core.attestation;
