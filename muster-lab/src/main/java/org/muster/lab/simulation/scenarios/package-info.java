/**
 * What is done to a simulated pact, and what must then hold. Every scenario runs under all the
 * promises' checkers, and ends by healing the pact and demanding answers.
 */
package org.muster.lab.simulation.scenarios;
