/**
 * What proves and measures a pact: the simulator, pacts of real processes, the benchmark and the
 * fault drills. It ships with Muster, so that anyone can repeat a result.
 */
package org.muster.lab;
