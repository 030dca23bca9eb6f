/**
 * One checker for each promise. Each compares what clients got with what the simulation knows to be
 * true, and throws {@link org.muster.lab.simulation.promises.BrokenPromise} at the first
 * difference.
 */
package org.muster.lab.simulation.promises;
