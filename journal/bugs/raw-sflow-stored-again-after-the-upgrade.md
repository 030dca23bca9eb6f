# A raw sFlow file that 0.1.0 had imported was stored again

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it, at 6c7137c4.

**How it showed.** A growing file gave 210 rows of 110 samples after the upgrade.

**Cause.** `FormerImport` asked for a record's text at its first row, when the buffer had moved on. So the file was not recognised.

**Fix.** It takes the text when the record begins.

**Test.** `OverlappingImportsTest.aRawSflowFileOfFormat3IsLookedUpByItsFirstBytes`.

**Cost.** None.
