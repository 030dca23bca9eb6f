/**
 * Checks an answer after the fact, from its text alone: that its ID is its hash, that members
 * signed it, and that a custodian holds the signatures that its seal speaks of.
 */
package org.muster.peer.verification;
