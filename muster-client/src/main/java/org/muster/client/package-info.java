/**
 * A client of one peer's HTTP API, for the command line, the test pact, the benchmark and tests. It
 * uses nothing of the peer's code, so it sees just what any outside tool would.
 */
package org.muster.client;
