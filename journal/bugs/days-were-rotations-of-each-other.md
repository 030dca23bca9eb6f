# Daily files were taken for rotations of each other

**Fixed.** Lost and doubled rows. Found by an independent model tester of the connectors.

**How it showed.** Of the files `fw.log.2027-01-05` to `fw.log.2027-01-09`, the pattern `fw.log.*` read one arbitrary day: 10 of 60 lines, with no gap.
Days that were written while the peer ran were read, but stored again once they were compressed, or held if their lines named a host.

**Cause.** The date passed for an extension, so each name had the stem `fw.log`, and looked like a rotation of every other. The first in a hash map became the log, and the rest its old archives.

**Fix.** No extension begins with a digit. A rotation has a digit just after its log's stem, so two names can no longer be rotations of each other.

**Test.** `PatternFollowerTest.namesThatDifferAfterTheirLastDotAreLogsOfTheirOwn`, and the first case of `aDayIsNotStoredAgainWhenItIsCompressed`.

**Cost.** Such a pattern now reads the days that it had skipped. A source without a pattern that names one such day no longer goes on to the next.

**Checked.** An independent model tester found 16 layouts exact, with gzip, a restart and an upgrade.
