# Removals that 0.2.0 made did not keep their rows out after the upgrade

**Fixed.** Lost data and wrong answer. An independent model tester of the fixes found it, at 91940b120.

**How it showed.** With 0.2.0, import a file and erase an address. Upgrade, undo the import, and import again: all 30 erased rows were back.
After a restore, a followed file brought back what 0.2.0 had withdrawn, and lost an erased address's later lines.

**Cause.** That release saved neither times nor bars. An erasure's bar was added only to a store that lacked the erasure, and held up to the journal's last change.

**Fix.** The first start completes those entries from the store, which still has each erasure's time in its ledger. Every start adds their bars to a store that lacks them.

**Test.** `WithdrawalTest.anErasureOfTheLastReleaseKeepsItsRowsOutAndNoLaterOnes` and `RemovalHistoriesTest.anErasureOfTheLastReleaseOutlastsARestore`.

**Cost.** The erased rows are gone, so such an erasure bars all of its address's lines that are dated before it, even from a file that the site had not seen.
If the store is lost before the upgrade's first start, the journal's last change must serve as the time.

**Withdrawals.** Making their bars from the store failed, since 0.2.0 deleted their hashes. But its ledger has each follower's bookmarks, so the first start saves the stretch of
line numbers that each batch had. It holds for a file with the same first line, up to the stretch's newest time, if the source or the stretch's last line is the same too. See `aWithdrawalOfTheLastReleaseOutlastsARestore`.
If the store is lost before that start, nothing is left that names those lines.

**Attempt to break it**, by an independent model tester of the fixes. A backup that had those lines in another batch brought them back, since nothing was left of their rows to compare.
`StretchRows` now finds the stretch among the backup's own hashes, which have each line's second and 16 bits of a digest of its rows. A second with no other lines loses all its rows, and in any other the digests decide.
See `andReachesItsLinesInAnotherBackupsBatch` and `andTellsThemFromOtherConnectionsOfTheirSecond`.

**Checked.** An independent model tester showed the collisions: at 1,500 lines a second, 27 to 46 of 1,000 withdrawn lines came back.
Rows that a withdrawn line and another may both have given are now held as `possibly_erased`, so some good rows are held too. See `andHoldsTheRowsOfABusySecondThatItCannotTellApart`.

**Independent attempt.** With 0.2.0 itself and 1,500 lines in one second, a model tester had no withdrawn row return. 53 were held, and no good row was lost.
