/**
 * One site's own logs, in a DuckDB database.
 *
 * <p>{@link org.muster.store.SiteStore} commits numbered batches one at a time. A small one is a
 * record of the {@link org.muster.store.writing.BatchLog}, until the database takes many in one
 * transaction, with their lines in the ledger. Every row carries its batch's number, so a {@link
 * org.muster.store.Snapshot} is only a condition on rows, and costs nothing to open; each reading
 * of it is one transaction. Rows that a new blocklist, a withdrawal or retention has hidden are
 * deleted once no open snapshot can see them.
 *
 * <p>{@link org.muster.store.Compaction} moves rows that are over an hour old into sorted segments,
 * which have an index by address and hourly summaries. A {@link
 * org.muster.store.reading.TableReader} reads only those parts of them that a question needs.
 *
 * <p>This package opens the store, and keeps it up. Each of the others uses only those before it in
 * this list: errors, files, database, batches, segments, reading, ledger, quarantine, writing,
 * erasures, repeats, removals, migration.
 */
package org.muster.store;
