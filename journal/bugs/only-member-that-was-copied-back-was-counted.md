# A pact's only member that was copied back was counted without its later batches

**Fixed.** Lost data. It was found by an independent tester of the witnesses.

**How it showed.** The only member's folder, with its key and marks, was put back with `cp -a` or `rsync -a`. It reported nothing, and an answer had 10 of its 1,010 acknowledged rows.

**Cause.** The site did see that its marks were copies. But it took its own mark, which had gone back with them, for a note of how far it had got.

**Fix.** A site whose marks were copied back or lost, and of which no member has a note, is `recovering` until its operator accepts a possible loss.
An image of the file system [leaves no such sign](sites-restored-together-were-counted.md).

**Test.** `RecoveryTest.theOnlyMemberIsNotCountedUnaskedOnceItsMarksWereCopiedBack`, which fails without the fix. It also shows that a restart or a power cut raises no alarm.

`TornLogIT` failed with this fix, and was wrong. It imitated a loss of power by putting back a copy of all the marks, which no loss of power does. It now sets back only the mark that the last batch wrote, and demands what it did before.

**Cost.** Reasoned: an only member needs one `muster site accept-loss` after it is moved, or its marks are given another owner or mode, even if it has lost nothing.
A tester then saw that [a hard link, or a `chown` that changes nothing](only-member-recovers-after-its-marks-are-touched.md), is enough.

**Attempt to break it**, by an independent tester of the last mends. On acaf6396, an only member was recovering after rsync -a of a live copy and after cp -a
over its folder, and was counted after kills, a rename and the restore of a current backup. It was also recovering, with nothing lost, after cp -al or a chown
to the same owner, where 3c3d73b1 answered.
