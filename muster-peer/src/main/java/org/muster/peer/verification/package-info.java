/**
 * Checks an answer after the fact, from its text alone: that its ID is its hash, that members
 * signed it, and that an aggregator holds the signatures that its seal refers to.
 */
package org.muster.peer.verification;
