/**
 * A transaction, which appends batches together with the hashes of their records and the bars
 * against removed ones.
 */
package org.muster.store.writing;
