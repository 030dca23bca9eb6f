# After a tarball of logs was imported, importing its first file stored it again

**Fixed.** Wrong answer. It was found by an independent tester of the clients.

**How it showed.** A tarball of two firewall logs gave its 900 rows. Importing the two files afterwards silently stored the first one's 500 again.

**Cause.** The tarball's header comes before the first line, and is part of that record's hash. That was the only landmark among the 500 rows,
and since it differed, they were all taken for another device's.

**Fix.** For a landmark whose line had a piece before it, a log's progress also keeps the hash of the line alone. The first line of the file then matches,
and the import is refused until the operator decides. A first fix excused any one differing landmark, which [lost a second firewall's lines](second-firewall-lost-lines-to-an-excused-landmark.md).

**Test.** `OverlappingImportsTest.aFileIsNotStoredAgainAfterAJoinedOneThatHadAPieceBeforeIt`, which fails without the fix.
`aFileWithAPieceBeforeItIsNotStoredAgainAfterAJoinedOne` has the other order.

**Cost.** A log's progress has one more field, `without_pieces`, of 20 bytes for each such landmark. The hashes that were stored before keep their meaning.

**Attempt to break it**, by an independent tester of the connectors, before the mends above. On 658110ae, tarballs of two to four files were imported before and
after their files, and one file was followed, and only a first file of one line was stored twice. But a second firewall's followed file that began with the same
packets as an imported one lost up to 200 lines, with a report, where 3c3d73b1 was exact.

**Another attempt**, by an independent tester of the last mends. On acaf6396, GNU, pax and ustar tarballs, and logs that begin with a hole of zeros or a cut
line, were imported and followed before and after their clean copies, once across a kill. No row was doubled or lost.
