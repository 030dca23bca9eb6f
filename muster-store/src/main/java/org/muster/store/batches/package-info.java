/** What a source hands to the store: rows, bookmarks, gaps, held records and withdrawals. */
package org.muster.store.batches;
