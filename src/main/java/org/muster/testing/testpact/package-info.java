/**
 * Pacts of real processes for tests, benchmarks and the demo.
 *
 * <p>{@link org.muster.testing.testpact.Founding} writes the files that real operators would, with
 * every key derived from a seed, so that many machines can each write their own part. {@link
 * org.muster.testing.testpact.TestPact} runs a whole pact on this machine.
 */
package org.muster.testing.testpact;
