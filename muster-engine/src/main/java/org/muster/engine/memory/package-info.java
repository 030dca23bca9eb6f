/**
 * The in-memory engine. {@link org.muster.engine.memory.InMemoryEngine} has its operators, which
 * run on a {@link org.muster.engine.memory.Pipeline} of filters and projections.
 *
 * <p>The rest is what a site keeps in memory of its own logs, so that the many queries of an attack
 * share work: the rows of the last hour that were lately asked about, their roll-ups, and what was
 * made of the blocklist. All of it can be made again from the store, and all of it is dropped after
 * some minutes without use.
 */
package org.muster.engine.memory;
