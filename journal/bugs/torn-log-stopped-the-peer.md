# If a power cut tore the batch that was being written, the peer never started again

**Fixed.** Crash or hang. It was S10 in the review of f9e5d496.

**How it showed.** With one page of the last batch zeroed, the peer ended with `Corrupt WAL file`, though all acknowledged batches were
whole.

**Cause.** DuckDB forgives a write-ahead log that ends early, but not an entry with a bad checksum.

**Fix.** `TornLog` cuts the log at that entry, and the store opens again. It does so only if no
later transaction follows, since the entry had otherwise been synced, and cutting would drop acknowledged batches. Damage to the last
acknowledged batch looks like a tear, and is cut too. [The store's note of its confirmed batches](damaged-log-dropped-batches-unnoticed.md), the mark beside the site's key
and the witnesses then report the loss.

**Test.** `DamagedStoreTest.aTornLastBatchIsDropped` and `aLogThatIsDamagedBeforeItsLastBatchIsNotCut`, and `TornLogIT` on a real peer.

**The review's script is wrong, and fails.** S10 imitates a tear by damaging a batch that the peer has acknowledged, and demands an answer without that batch. The peer has since learned to remember
its acknowledged batches outside the log. So it starts, reports the loss, and refuses to answer until that is accepted, as it must. (While only the mark beside the key showed that loss, the script could still pass.) A true tear comes before the sync, and so before the note in `logs/confirmed`
and the marks beside the key are written. `TornLogIT` replaces the script: it has the same batches and the same damage, also puts back the note and the marks from before the last batch, and demands that the peer starts by itself
and answers with the 1,000 acknowledged rows. `aTornLastBatchIsDropped` had the same flaw. It now puts back the note, and also demands that no loss is reported.

**Cost.** The copy, of about 16 MB at most, stays until the operator deletes it or the next tear replaces it.

**Attempt to break it.** About 60 tears were run: a page of zeros, a page of noise or a tail of zeros, at the start, middle and
end of the last batch, also in a new log. The store always opened with all earlier batches, and the next batch outlasted another
crash.
