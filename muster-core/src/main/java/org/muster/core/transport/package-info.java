/**
 * The seam through which the protocol sends frames to other members by name. The subpackage {@code
 * netty} implements it on real sockets; the simulator implements it from a seed.
 */
package org.muster.core.transport;
