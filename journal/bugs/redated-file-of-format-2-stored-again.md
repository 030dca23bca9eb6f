# A file that state format 2 imported is stored again if it now gives much later times

**Fixed.** Wrong answer. An independent model reviewer of the known limits showed that it has a fix.

**How it shows.** A raw sFlow file is dated by its last change. If one that format 2 imported is imported again, with a date that is after the upgrade or
over 26 hours after that format's newest row, it is stored again. So is a table whose new mapping moves its times that far.

**The two histories.** Format 2 kept an import's rows, and nothing of its text. In one history it imported file A, which now comes again with a new date.
In the other it imported file B, with like packets under other sequence numbers, and A is new. The store and the input are the same in both.

**Fix.** While that format's rows are retained, each import of raw sFlow, or of a table whose times are mapped, is held as `before_upgrade`, whatever its times.
A threshold of likeness [had been tried](equal-rows-taken-for-old-ones.md).

**Cost.** One command for each such import, at those sites alone, until retention has dropped the old rows.

**Test.** `OverlappingImportsTest.aRawSflowFileOfFormat2IsKnownUnderAMuchLaterDate`.

## A raw sFlow file that 0.1.0 had imported is stored again

An independent model tester of the operator's tools found it, at 6c7137c4.

**How it shows.** A growing file gives 210 rows of 110 samples after the upgrade.

**Cause.** The file was not recognised, and its later time escaped `before_upgrade`. `FormerImport` asked for a record's text at its first row, when the buffer had moved on.
A second cause came with the fix that lets an import bring withdrawn rows back. The import then asked for a log's intact part, and the peer passed over each such name.
So real peers recognised no file that 0.1.0 had imported. The tests' site had no such filter.

**Fix.** The text is taken when the record begins. `ImportedRecords.mayAskFor` admits the name, and the tests' site uses it too.

**Test.** `OverlappingImportsTest.aRawSflowFileOfFormat3IsLookedUpByItsFirstBytes`, and `UpgradedFilesTest` through that filter.
