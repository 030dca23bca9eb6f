# An import guessed a zone in silence

**Fixed.** Wrong answer. A model tester found it, at 4152a8b68.

**How it showed.** A log named no zone, and was five hours behind. Its import exited with 0, and none of its 100 lines was in the last 15 minutes.

**Cause.** Only a follower compared a file's last line with its last change.

**Fix.** An import without `--time-zone` does the same, by the same function, and names the option.

**Test.** `ImporterTest.aLastLineWithoutAZoneIsJudgedByTheFilesLastChange`.

**Cost.** A log that was copied without its date, within 26 hours of its last line, has a needless doubt unless the zone is given.
