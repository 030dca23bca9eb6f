/**
 * A checker: it does again the steps of one aggregator or reducer, from their signed inputs, and
 * tells the root whether it confirms them. Its own rows are never used.
 */
package org.muster.protocol.query.checker;
