/**
 * One checker for each promise. Each holds what clients got against what the simulation knows to be
 * true, and throws {@link org.muster.testing.simulation.promises.BrokenPromise} at the first
 * difference.
 */
package org.muster.testing.simulation.promises;
