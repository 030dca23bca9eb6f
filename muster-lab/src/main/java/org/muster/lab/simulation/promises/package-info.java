/**
 * One checker for each promise. Each holds what clients got against what the simulation knows to be
 * true, and throws {@link org.muster.lab.simulation.promises.BrokenPromise} at the first
 * difference.
 */
package org.muster.lab.simulation.promises;
