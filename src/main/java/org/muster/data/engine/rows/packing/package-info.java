/** Rows on the wire: dealt to partitions, and packed into batches. */
package org.muster.data.engine.rows.packing;
