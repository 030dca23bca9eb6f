/**
 * The interface through which the protocol sends frames to other members by name. The module {@code
 * muster-runtime} implements it on real sockets, and {@code muster-testkit} for the simulator.
 */
package org.muster.core.transport;
