/**
 * The benchmark: the attack load and its smaller stand-ins, on real processes, with a report of
 * waits, coverage, cost and exactness.
 */
package org.muster.lab.bench;
