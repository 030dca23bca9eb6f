/**
 * The interfaces through which the protocol gets time, randomness, threads and files. The module
 * {@code muster-runtime} implements them for a real peer, and {@code muster-testkit} for the
 * simulator.
 */
package org.muster.core.runtime;
