/**
 * Puts the protocol's state machines together, in the same way for real peers and simulated ones.
 */
package org.muster.protocol;
