/** The commands that make pacts of their own: the demo, the simulator, benchmarks and drills. */
package org.muster.lab.cli;
