# With softflowd's two-way IPFIX, a scanner became a reply

**Fixed.** Wrong answer. A model tester found it, at 4152a8b68.

**How it showed.** `softflowd -v 10 -b` saw one SYN go to each of 50 silent hosts. None of the probes counted as begun by the scanner, and each host had a row of 0 packets as its caller.

**Cause.** A two-way record's source was taken for the side that began. softflowd puts the lower address first, and does not say so.

**Fix.** A SYN without an ACK, in either direction, outweighs the order. softflowd's templates are known by their three first reverse fields, and their order counts for nothing, so `reply` is NULL for a whole handshake. A side that sent nothing has no row unless it began.

Learning from a template's records whether it sorts was not built: the same file would give other rows in another import.

**Test.** `ElementsTest.aBareSynOutweighsTheOrderOfATwoWayRecord` and `softflowdsTwoWayRecordsDoNotSayWhoBegan`.

**Cost.** Importing such a file again needs `--replace`. Another exporter that sorts its addresses, and does not send element 239, is still believed where its flags say nothing.
