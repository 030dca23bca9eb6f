/**
 * Stand-ins for the parts of a peer that are too heavy to run ten thousand times in one process:
 * the engine, the site's logs and signatures. The engine holds no rows. It accounts for their size
 * and their cost, and carries a checksum that shows where they came from.
 */
package org.muster.lab.simulation.model;
