# An upgrade from 0.1.0 hid what a collector lost

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 6c7137c4.

**How it showed.** 50 lines were sent during the upgrade's stop, and the answer was 0 without a gap. An asker of 0.1.0 also covered an
upgraded site without its gaps.

**Cause.** A stop's gap came only from a note, which 0.1.0 did not write. Its manifests have no gaps.

**Fix.** Without a note, the gap begins an hour before that release's last batch. For such an asker, a site with a gap in the question's
window is `outdated`.

**Test.** `UnstoredRecordsTest.theStopOfAReleaseThatKeptNoNoteIsAGap`.

**Cost.** Until the asker is upgraded, its answers about a gap's time lack that site.
