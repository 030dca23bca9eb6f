# If a power cut tore the batch that was being written, the peer never started again

**Fixed.** Crash or hang. It was S10 in the review of f9e5d496.

**How it showed.** With one page of the last batch zeroed, the peer ended with `Corrupt WAL file`, though all acknowledged batches were
whole.

**Cause.** DuckDB forgives a write-ahead log that ends early, but not an entry with a bad checksum.

**Fix.** `TornLog` keeps a copy as `logs.duckdb.wal.torn`, cuts the log at that entry, and the store opens again. It does so only if no
later transaction follows, since the entry had otherwise been synced, and cutting would drop acknowledged batches. Damage to the last
acknowledged batch looks like a tear; the witnesses then report the loss.

**Test.** `DamagedStoreTest.aTornLastBatchIsDropped` and `aLogThatIsDamagedBeforeItsLastBatchIsNotCut`.

**Cost.** The copy, of about 16 MB at most, stays until the operator deletes it or the next tear replaces it.

**Attempt to break it.** About 60 tears were run: a page of zeros, a page of noise or a tail of zeros, at the start, middle and
end of the last batch, also in a new log. The store always opened with all earlier batches, and the next batch outlasted another
crash.
