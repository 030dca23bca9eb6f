/**
 * A compromised member. It has only its own key and its own links, and sits between an honest
 * protocol stack and any transport. So the same attacks run in the simulator and against real
 * peers.
 */
package org.muster.lab.simulation.hostile;
