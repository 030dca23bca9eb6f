/**
 * What the protocol needs of a site's query engine. The real engine and the simulator's models
 * implement it, so neither they nor the protocol depend on the other.
 *
 * <p>Methods are called on the peer's loop and return at once. Callbacks run on it later.
 */
package org.muster.core.execution;
