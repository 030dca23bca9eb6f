/**
 * What a site keeps in memory of its own logs, so that the many queries of an attack share work:
 * the rows that were lately asked about, and results that were derived from them. All of it can be
 * made again from the store, and all of it is dropped after some minutes.
 */
package org.muster.engine.memory;
