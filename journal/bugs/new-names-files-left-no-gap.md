# A pattern's new name lost its first file with no gap

**Fixed.** Lost data. A model tester found it at e8344253d.

**How it showed.** Forty new files were deleted just after the peer had listed them, and none of their 400 lines was stored. Or a new name got a second file before the next listing, as by `rotate 1` twice. Neither left a gap.

**Cause.** The pattern knew only whether a new name had had a file, and left the rest to that name's follower. But the follower begins at the log's first turn, which comes after a commit and the other logs' turns.

**Fix.** The listing opens a new log's file at once, so it is read even if it goes. `NewNames` counts the files that each new name gets. Those beyond the open one and its rotations are sought in the folders nearby, and are otherwise the gap `unwatched`.
It counts once more after the files are open, so that a later file cannot pass for the first.

**Not chosen.** Giving the count to the follower, as the tester proposed. The files that came before its first look would be counted by both or by neither. [One count that both share](files-passed-a-resting-log.md) has since replaced `NewNames`.

**Test.** `UnusualLogsTest.aNewNamesFirstFileGoesBeforeAListing` and `aNewFileThatGoesBetweenItsListingAndItsTurnIsRead`. All seven cases failed before. `aNewNamesFirstFileThatStaysInReachLeavesNoGap` guards against a needless gap.

**Cost.** A new log takes its descriptor a moment earlier.
