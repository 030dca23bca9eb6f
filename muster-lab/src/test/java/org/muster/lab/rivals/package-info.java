/**
 * The flagship question on Muster and on what a user would otherwise run, with the same data on the
 * same machine. These are measurements, not tests: {@code bench/compare} runs them.
 */
package org.muster.lab.rivals;
