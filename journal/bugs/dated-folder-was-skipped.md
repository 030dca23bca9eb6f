# A day's folder that passed while the peer was down was skipped

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** The source was `current/fw.log`, where `current` was a link to a folder for each day. The lines of a day on which the
peer was down were never stored, and nothing was reported.

**Cause.** A file in a dated folder counted as a rotation only if its name had a number or a date.

**Fix.** The log's own name counts there too, unless it is the live file or another source's.

**Test.** `ChangedFilesTest.eachDayHasAFolderAndThePeerIsDownForOne`, which fails without the fix.

**Cost.** Reasoned: none.
