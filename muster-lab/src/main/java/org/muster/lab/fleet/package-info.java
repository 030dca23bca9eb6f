/**
 * A test pact on one machine or a thousand. Who runs where, every key and every fault follow from a
 * seed, so each machine works out its own share, and a client works out where everyone is, with
 * nothing passed between them.
 */
package org.muster.lab.fleet;
