/** Delta encoding of the batches that one site sends to several queries at once. */
package org.muster.engine.rows.deltas;
