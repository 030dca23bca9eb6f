/** A reducer: it holds the blocks of one partition, and runs that partition of each later stage. */
package org.muster.protocol.query.reducer;
