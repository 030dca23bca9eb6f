# A followed log that was named after an address took its neighbours' rotations

**Fixed.** Wrong answer. It was found by an independent tester of the connectors.

**How it showed.** Only `hosts/10.0.0.1` was followed, but the lines of `10.0.0.2.1` and `10.0.0.7.1` were stored too, with no report.

**Cause.** The last `.1` passed for the log's extension, so `10.0.0.2.1` looked like `conn.2.log`.

**Fix.** Digits alone are no extension.

**Test.** `ChangedFilesTest.anotherDevicesFilesAreLeftAlone`, whose case with addresses fails without the fix.

**Cost.** Reasoned: none.
