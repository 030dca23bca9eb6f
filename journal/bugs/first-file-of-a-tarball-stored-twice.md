# After a tarball of logs was imported, importing its first file stored it again

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** A tarball of two firewall logs gave its 900 rows. Importing the two files afterwards silently stored the first one's 500 again.

**Cause.** The tarball's header comes before the first line, and is part of that record's hash. That was the only landmark among the 500 rows,
and since it differed, they were all taken for another device's.

**Fix.** One differing landmark is no proof if the batch begins with sixteen equal rows, or has two or more and no others. The import is then
refused until the operator decides, as it is where there is no landmark.

**Test.** `OverlappingImportsTest.aFileIsNotStoredAgainAfterAJoinedOneThatHadAPieceBeforeIt`, which fails without the fix.

**Cost.** Reasoned: a second device's file that begins with such a run of another's rows needs `--equal-rows store`, or has them left out and
reported if it is followed. A file of just one row is still taken for another device's.
