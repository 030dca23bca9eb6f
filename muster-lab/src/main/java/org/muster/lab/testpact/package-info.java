/**
 * Pacts of real processes for tests, benchmarks and the demo.
 *
 * <p>{@link org.muster.lab.testpact.Founding} writes the files that real operators would, with
 * every key derived from a seed, so that many machines can each write their own part. {@link
 * org.muster.lab.testpact.TestPact} runs a whole pact on this machine.
 */
package org.muster.lab.testpact;
