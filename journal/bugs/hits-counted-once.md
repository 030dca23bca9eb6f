# An ASA's 500 hits counted once

**Fixed.** Wrong answer. It was written up as a limit, and a model tester showed it at 4152a8b68.

**How it showed.** A 106100 line with `hit-cnt 500` gave one row, with no gap.

**Cause.** The count was not read.

**Fix.** It gives that many rows. A flow's first interval counts its first hit again, and the line does not say whether it is the first, so it has the doubt `possibly_repeated`. The bound on one line's repeats now has one owner, `ParsedRecord`, so a daemon's repeats no longer multiply a Palo Alto's beyond it.

**Test.** `LineParsersTest.anAccessListsHitsAreEachARow`.

**Cost.** Counts from such lines rise. Importing such a file again needs `--replace`.

**Attempt to break it.** A model tester imitated an ordinary stream of first hits and intervals, and found that [each first hit counts twice](first-hit-counts-twice.md).
