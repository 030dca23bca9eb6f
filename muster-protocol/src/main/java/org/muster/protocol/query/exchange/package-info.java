/**
 * Moves rows between roles. A producer pushes a block in chunks, on credit, and the consumer keeps
 * it in a {@link org.muster.protocol.query.exchange.BlockStore}: on the heap while there is room,
 * and on disk after that. So no message size and no heap size limits a query.
 */
package org.muster.protocol.query.exchange;
