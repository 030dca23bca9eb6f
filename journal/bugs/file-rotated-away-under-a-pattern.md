# A file that was rotated away under a pattern was lost

**Fixed.** Lost data. A model tester showed it at 4152a8b68.

**How it showed.** A pattern followed `current/*.log`, where `current` led to each day's folder. During a stop over midnight, a quiet host wrote its only file. None of its ten lines was stored, and there was no gap.

**Cause.** A name's rotations were sought only when the pattern's folder had a file of it, and this name never had one again.

**Fix.** The pattern's list keeps where its folder led, and when. After any break in its listings, `FormerFolders` looks for newer files of unknown names there, and in the folders below and beside it. One in a dated folder becomes a log, and is read. One in the former folder, or an orphaned rotation as `olddir` leaves, is the gap `missed_file`, if it has a record in the source's format.

**Not chosen.** `unwatched` for every stop over which the link moved: it would be needless nearly each time. Reading any fitting file nearby: it may be another program's.

**Test.** `UnusualLogsTest.aHostsOnlyFileIsLeftInYesterdaysFolderDuringAStop`, which now demands the lines, the two cases after it, and `anotherProgramsLogsBesideAPatternLeaveNoGap`. Two cases of `PatternFollowerTest.filesThatCameAndLeftTheFolderUnseenAreReadOrAGap` had demanded a gap, and now demand all lines and no gap. The tester's script finds 10 of 10.

**Cost.** At a start, one `stat` for each folder nearby, and one for each file of those that have changed. The first start after 0.4.0 knows no former folder.
