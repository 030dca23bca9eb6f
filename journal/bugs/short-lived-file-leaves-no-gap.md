# A short-lived file was lost

**Fixed.** Lost data. A model found it by reading the code and the manual.

**How it shows.** The log is rotated, and its next file is written and removed before the follower looks again. Those lines are not stored, and there is no gap. The same goes for a second writer that goes on in a deleted file across a restart, which has no test.

**Cause.** The follower polls, and such a file leaves no trace in the folder.

**Fix.** The kernel tells how many files have come to the log's name, or to its target's, even while the peer is paused. If that is more than the follower has opened or finds among the rotations, it states `unwatched`. A pattern does so for a new name that loses its file between two listings, unless that gets another name that fits.

**Wrong guesses.** Java's `WatchService` was not used, since its thread delivers an event after the look to which it belongs, when the file has been read and no longer counts as found. So `FolderEvents` reads inotify itself. The first version lost files that were moved away: Linux merges equal events, and nothing lay between the two creations until it asked for departures too.

**Attempt to break it.** A model tester moved a pattern's new file away, where the first version knew only deletions. `aNewNameIsMovedOutOfThePatternBetweenTwoListings` shows that.

**What stays.** Nothing tells of such a file during a stop, over NFS, or beyond the system's limits for inotify. Nor does it of files that are moved in from another folder over one another.

**Test.** `UnusualLogsTest.aFileIsMadeAndRemovedBetweenTwoLooks`, `aLinksTargetIsMadeAndMovedFarAwayBetweenTwoLooks`, `aNewNameComesAndGoesBetweenTwoListings` and `filesThatPassUnseenAndAreKeptLeaveNoGap`. A real peer that was paused stated the gap, and six rotations by the real logrotate left none.

**Cost.** One inotify queue for a peer that follows files, and two reads of it at each look. An empty file that comes and goes, or a temporary one that fits a pattern, is a needless gap.
