# A Cisco sender's memory was rewritten with each batch

**Fixed.** Needless writes, of up to 1.8 MB a second for each such source. It was a model tester's lead.

**Cause.** The file had all the open connections and recent reports, and each line changes one of them.

**Fix.** A second file has the changes since the first was written. The first is written anew once the changes have cost as many bytes as it has. After a crash between the two, old changes are applied again, which only brings back some connections.

**Not chosen.** Appending, which `Disk` cannot do.

**Test.** `SenderMemoriesTest.aSmallChangeCostsASmallWrite`, which failed before: 100 saves of one change each, beside 10,000 connections, wrote 9 MB, and now write under 200 KB.

**Cost.** Going back to 0.4.0 forgets the latest changes, so some teardowns then have no `reply`.
