/**
 * Analysts for a synthetic pact. They ask on a schedule or back to back, and keep a small record of
 * each reply, which the benchmark and the chaos run then judge.
 */
package org.muster.lab.load;
