# A raw sFlow file that 0.1.0 had imported is stored again

**Open.** Wrong answer. An independent model tester of the operator's tools found it, at 6c7137c4.

**How it shows.** A growing file gives 210 rows of 110 samples after the upgrade.

**Cause.** The file is not recognised, and its later time escapes `before_upgrade`. Only a part of the reason is known.

**What was tried.** `FormerImport` asked for a record's text at its first row, when the buffer had moved on. It now takes the text when the record begins,
but real peers still give 210 rows. Next, compare the kind of log and the hash of each row with those of 0.1.0.

**Test.** `OverlappingImportsTest.aRawSflowFileOfFormat3IsLookedUpByItsFirstBytes` covers that part.
