# Dropped held records, and some removals by 0.2.0, can come back

**Fixed.** Wrong answer. An independent model tester of the fixes to removals found it.

**How it showed.**

- Held records were backed up and then dropped. After a restore, the next record released them.
- Lines that 0.1.0 had followed, and 0.2.0 had withdrawn, came back after the upgrade and a restore.
- A blocklist that 0.2.0 had withdrawn was in force again when its file was rewritten.
- Raw sFlow that 0.2.0 had erased was stored by another import, once its file had a new date.

**Cause.** Drops were not in the journal of withdrawals. The upgrade made bars only from the bookmarks of 0.2.0's followers.

**Fix.**

- An operator's drop is now an entry of the journal. It names the held records, and bars their followed lines in the same values. A suspected copy gets no bar, which would fit its original.
- 0.2.0 deleted a withdrawn list's entries. If the list's files are unchanged, their loader reads them again for the bar.
- An imported record that states no time is held as `possibly_erased` if its address was erased without hashes of its rows.

**Test.** In `RemovalHistoriesTest`, `droppedRecordsAreNotReleasedFromABackupThatStillHoldsThem`, `droppedLinesStayOutWhenTheirFileIsReadAgain` and `aBlocklistThatTheLastReleaseWithdrewStaysOut`.
Also `CorrectedImportsTest.erasedSamplesStayOutThoughTheirFileHasAnotherDate`.

**Cost.** A drop takes 8 or 16 bytes of the journal for each record, until retention has passed them. It is refused if the journal cannot be written, and its loss counts as `withdrawals_lost`.
New raw sFlow of an address that 0.2.0 erased is held too, until retention has passed the erasure.

**Where 0.2.0 deleted what named the records**, the removal cannot be carried. The upgrade reports each such removal as `withdrawals_lost`, until the operator waives it.

- Lines that 0.1.0 followed and 0.2.0 withdrew: 0.2.0 cleared that batch's bookmark. The next bookmark of the same file could place them, but a file's last batch has none.
- A withdrawn list whose file was rewritten before the upgrade's first start looks like a corrected list.
- A withdrawn list from a `url`, since its copy is now described by its content. Comparing its attributes too was tried, and failed on a real upgrade, which gives the copy another name and ctime.
- What 0.2.0 dropped is held again after the restore of a backup that holds it.

The tests are the three in `RemovalHistoriesTest` whose names end in `IsReported`, and `WithdrawalTest.aDropThatAnOldReleaseDidNotJournalIsReported`.
