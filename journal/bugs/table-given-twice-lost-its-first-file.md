# A table that was given twice lost its first file

**Fixed.** Wrong answer. It was suspected by an independent tester of the clients.

**How it showed.** `muster query --table iocs=a --table iocs=b` searched only for the indicators of `b`, with no warning. `muster verify` likewise checked only the last.

**Cause.** The option was a map, in which the last value for a name replaces the others.

**Fix.** The commands refuse a name that is given twice.

**Test.** `ListOptionsTest.aNameThatIsGivenTwiceIsRefused`.

**Cost.** None.

**Attempt to break it**, by an independent tester, on eaffaa10. `muster query` was given one name twice, names that differ in case, a path with `=`, and values
without a name or a file. The repeated name and the malformed values were refused, and the valid ones worked.
