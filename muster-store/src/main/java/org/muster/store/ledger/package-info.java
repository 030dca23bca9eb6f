/** The numbered list of batches, with their bookmarks, request keys and gaps. */
package org.muster.store.ledger;
