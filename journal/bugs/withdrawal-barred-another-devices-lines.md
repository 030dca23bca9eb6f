# Withdrawing an unnamed source's batch barred a named device's equal lines

**Fixed.** Lost data. An independent model tester of the operator's tools found it.

**How it showed.** Two followed files had 20 equal lines, and only the second had a `device`. The first one's batch was withdrawn. After a restore, the second one's lines were gone too, in silence.

**Cause.** A named device's line was [also looked up without its name](named-device-stored-unnamed-lines-again.md), and a bar did not say whose line it was.

**Fix.** A bar names its source. The line stays out if that is its own source, is stored if it is another that the site follows, and is held otherwise.

**Test.** `RemovalHistoriesTest.butAnotherDevicesEqualLinesAreNotLost`.

**Cost.** Eight more bytes for each withdrawn line. If a file gets both another path and a device's name, its withdrawn lines are held as `repeated_records`.
