# A pattern that had no file under 0.2.0 lost what was rotated during the upgrade

**Fixed.** Lost data. An independent model tester of the operator's tools found it.

**How it showed.** A first file was made and rotated while the peer was down for its upgrade. Its lines were missing, with no gap.

**Cause.** Release 0.2.0 kept nothing of a pattern but the bookmarks of its files. Without one, the pattern dated from the upgrade, and the rotated file passed for an old archive.

**Fix.** At the first start after the upgrade, each pattern dates at the latest from the old release's last batch, or from the making of a store that has had none.

**Test.** `PatternFollowerTest.aPatternThatHadNoFileUnderTheLastReleaseReadsWhatWasRotatedSince`.

**Cost.** A pattern that is added with the upgrade also reads the rotations that are newer than that time.
