# One wiped witness made three sound ones doubt their note, and a site that had lost nothing was left out

**Fixed.** Owed answer. It was found by seed 40 of `./muster simulate mixed` on 29cbc3e3, and came with [the doubt on passed notes](notes-died-one-disk-at-a-time.md).

**How it showed.** A site came back with an empty state folder and all its logs. Four of its eight witnesses doubted their note of it, so it was `recovering`, and a question that needed it was refused. Only one of the four had lost a disk.

**Cause.** The site's last note had reached one sound witness, which passed it to the wiped one. That one passed it on, with its doubt, to three that the first could not reach. A witness drops such a doubt
when a sound member passes it the same note, but the site returned before that had happened. It then counted four witnesses that might have lost a later note, which is a quorum.

**Fix.** The site draws the conclusion that the witnesses would have drawn. It disregards a doubt that was only passed on, if a member that has no doubt replies with the same note or a later one.
A witness that has lost its own disk counts as before, and so does a passed doubt that no sound member answers. No message changed.
It would not do for the wiped witness to pass on without doubt what a sound one gave it: once that one had lost its disk too, a newcomer could be given an old note that nobody doubts.

**Test.** `RecoveryTest.aDoubtThatWasPassedOnYieldsToASoundWitnessWithTheSameNote`, which fails without the fix. With this change alone, seed 40 passes on 29cbc3e3.

**Cost.** None (reasoned).

**Attempt to break it**, by an independent tester of the witnesses. In a real pact of five with one wiped witness and the sound one cut off from the other two,
a site that had kept its logs was counted, and one that was copied back to before its last batch was recovering. The first case passed before the fix too, so
real peers did not reach the new code for certain.
