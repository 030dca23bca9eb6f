# A day's folder that passed while the peer was down was skipped

**Fixed.** Lost data. It was found by an independent tester of the connectors.

**How it showed.** The source was `current/fw.log`, where `current` was a link to a folder for each day. The lines of a day on which the
peer was down were never stored, and nothing was reported.

**Cause.** A file in a dated folder counted as a rotation only if its name had a number or a date.

**Fix.** The log's own name counts there too, unless it is the live file or another source's.

**Test.** `ChangedFilesTest.eachDayHasAFolderAndThePeerIsDownForOne`, which fails without the fix.

**Cost.** Reasoned: none.

**Attempt to break it**, by an independent tester, on eaffaa10. A link to a folder for each day was moved at random while the peer ran, was paused or was
killed, and across upgrades from f9e5d496 and 04c164d5. Each line was stored once. Only after an upgrade from 04c164d5 was a day from before the source's start
read too.
