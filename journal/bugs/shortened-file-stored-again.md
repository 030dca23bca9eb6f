# A followed file was stored again after its first lines had been removed

**Fixed.** Wrong answer. It was found by attacking [the fix for replaced files](followed-file-stored-again.md).

**The limit.** Shortened files are now known by their [record hashes](../record-hashes.md). What is left has two histories:

1. A firewall logs some packets, its log is renamed, and the same packets are sent again within that second, and begin the new file.
2. It logs them once, its log is renamed, and someone begins the new file with a copy of those lines.

The two leave the same bytes, but a retry is logged in its own second, and so follows no pause. `RotationPause` knows of one if the peer saw the earlier file rest under the log's name for two seconds,
or if the live file was born two seconds after the earlier one was last written. If the new file then begins with two or more of the kept file's lines in their order, most of which that file has once, they are held.
Without a pause, it takes over 300 different lines (`ChangedFilesTest.aLastSecondThatIsCopiedIntoTheNextFileIsNotStoredAgain`, `norIsOneThatIsLateOrLongWhateverTheDevicesClock`).
A rotation that changes after it was left counts as following a pause. That stops `sed -i` from doubling a rotated file of one second, which a model's review had suspected: `aRotatedFileOfOneSecondIsEdited`.
A copy is also recognised if it has a line of an earlier second, or times finer than a second.

**Attempt to break it.** The rule first compared a file's birth with its lines' time, and had no bound of 300. An independent model tester of the fixes found two regressions in that, which were never released.

- True retries were held if the device's clock was three seconds behind, or if their file was first read from a copy or an archive, which is born later. No two machines' clocks are compared now, and only the live file's birth counts.
- A copy of 900 lines was stored again if the device's clock was ahead, or if it was made in place while the peer was down. So the bound is back.

The tests had hidden the first, since they were given a clock that stood still at their lines' start. They have their former clock again, under which that rule fails 7 of the 8 seeds of `OrdinaryRotationsTest`.

**Its cost.** A true retry of over 300 different lines in their order is held. So is a shorter one if a relay stalls for two seconds at the very rotation, or if the peer was down and the live file's birth is not its start,
as on a file system that keeps no births.

**The end of it.** A copy that is made within those two seconds or while the peer is down, or a copy of one line or of a flood, has the very files and times of `theEndOfABurstIsRetriedAfterARotation`.
Both are now stored with the doubt [`possibly_repeated`](../doubts-about-files.md), and the bound of 300 is gone (`aLastSecondThatIsCopiedAtOnceIntoTheNextFileIsInDoubt`).
So is an imported excerpt, as `grep` makes one, that shares only some lines of a file's last or first second (`OverlappingImportsTest.anExcerptsOneLineOfAFilesLastSecondIsInDoubt`).

**Holding was tried, and is worse.** `Judgement` held a new file's beginning if it was, in order, just the kept file's last lines, with two or more different ones, and they did not all recur within one file.
That held every such copy in `ChangedFilesTest`. But it also kept true retries out of answers in 6 of the 8 seeds of `OrdinaryRotationsTest`, where only logrotate touches the files. So it was not kept.
A bound of 64 lines passed that test, but held the retried bursts of 99 or more packets in seven cases of `ChangedFilesTest`. The bound of 300 is the longest burst of those cases, and no measured limit.

The rest of this file tells of the earlier attempts. The classes and some of the tests that it names are gone.

**How it showed.** After `sed -i 1,60d` on a followed file of 100 lines, the other 40 were stored twice, and no problem was raised. If the
file was shortened in place, that happened later, when it was imported or its archive got a new time.

**Cause.** A log is known by its first records. The follower sought the last stored line in a file that began otherwise only if the old file
had vanished, and did not remember what it had found.

**Fix.** Before the follower lets go of a log, it looks for that log's lines in the files that it has yet to read (`Overlap`), and it does
so again in any file that has appeared since. A file that has some becomes a log of its own, of which those lines count as stored. If the
old file is kept, the two are compared line by line, and [lines of one whole second](retried-packets-taken-for-a-copy.md) are stored as
retries. If it is gone, one landmark at the file's beginning is enough. Lines that are left out on fewer than four different times are
reported.

**Test.** `ChangedFilesTest.aFileThatLostItsBeginningIsKnownFromThenOn`, `aFileLosesItsBeginningAndIsRotatedWhileThePeerIsDown`,
`aFileLosesItsBeginningAndGetsItBack`, `aLastLineWithMillisecondsIsNotStoredAgainWhenItIsCopiedIntoTheNextFile`,
`aFileIsShortenedToLinesThatAllHaveOneTime`, `aFileIsShortenedToTheEndOfABurst`,
`aFileIsRotatedAndAFloodCopiedIntoTheNextWithTheLinesBeforeIt` and `aFileIsShortenedAgainWhileTheFirstShorteningIsTakenUp`, which fail
without the fix. `aFileIsRotatedAndItsLastLineCopiedIntoTheNext`, `aFileIsRotatedAndItsLastBurstCopiedIntoTheNext`,
`aFileIsRotatedAndThreeLinesOfItsLastBurstCopiedIntoTheNext`, `aCopiedEndOfOneSecondIsKnownThoughItsLastLineIsARetry` and
`aFileIsRotatedAndItsLastBurstCopiedIntoTheNextLessOneLine` show what is open. No fix is possible for that: their files are, byte for byte,
those of a rotation amid retried packets, whose lines must all be stored (`equalLinesOnBothSidesOfARotationAreAllStored` and
`theEndOfABurstIsRetriedAfterARotation`). Leaving such lines out, even with a report, would lose real packets at ordinary rotations to guard
against a copy that no usual tool makes.

**A fix that was undone.** An earlier rule left out a copied end of one second, of three lines or more, even if the old file was kept. The
second, third and fourth of those open tests passed with it. But it [lost retried packets at ordinary
rotations](retried-packets-taken-for-a-copy.md), often silently, which is worse than a reported copy. So it was undone, and these cases are
open again. They were exact at 04c164d5, but to restore that is to restore the loss, since the files of the two histories are the same.

**Cost.** Reasoned. At a rotation, the first row of each unread file is read, and the whole file is hashed if that row is not later than all
stored ones. Each shortening leaves one lasting line in the ledger.

**What was left open then.** If a followed firewall log is kept as a rotation, and the next file is started with a copy of its last lines, all of one
whole second, those look like retried packets and are stored again. That is reported if three or more of them differ.

**Attempt to break it.** The follower was run on bursts of up to 900 lines with one time, with the old file kept or deleted and the peer up
or down. They were stored twice, which the rule above has mended. An independent tester then broke the rule for lines of one time with
[retried packets](retried-packets-taken-for-a-copy.md).

**Another attempt**, by an independent tester of the connectors, on cb597307. Shortening with sed under kills and rotations was exact, but a
file that kept its first kilobyte while it lost its first rows was stored again once it was compressed. The rule for lines of one time also
took three retried packets at an ordinary rotation for a copy, and left out 203 new lines.

**Another attempt**, by an independent tester, on 8635c537. Files that were shortened with tail and sed, or rotated with copy, copytruncate and renamecopy, were
exact with the peer up and down. A copied tail of a burst was stored again if it ended in a retry or lacked one of its last lines, and the old file was kept.

An independent tester of the connectors found that older lines were stored again with a copied last second. The comparison with the kept
file has mended that. It also gave up telling a copied burst from a retried one by counting repeats, which had caught most such copies but
lost lines at ordinary rotations.

**Another attempt**, by an independent tester, on a27610ec. Files that were shortened with sed and then rotated or shortened again while the peer was paused
were exact. One that was shortened again just as the peer took up the first shortening had its remaining lines stored twice, with no report.

**What came of it.** The old log had been compared only with the files that were listed when it ended. The position now keeps its name, and
which files have been searched.

**Another attempt**, by an independent tester, on eaffaa10. The earlier case of a copied tail of one second that ends in a retry was run again. Its 100 lines
are stored twice again, now with a report, where 04c164d5 stored them once. A copied tail of 100 different seconds was exact.
