/**
 * A whole pact in a simulated world: every site runs the production protocol over the model engine.
 * Here are also the faults that can strike it, and the clients that question it.
 */
package org.muster.lab.simulation.pact;
