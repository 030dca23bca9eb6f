/**
 * The seams through which the protocol gets time, randomness, threads and files. The subpackages
 * implement them for a real peer; the simulator implements them from a seed.
 */
package org.muster.core.runtime;
