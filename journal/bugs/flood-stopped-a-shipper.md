# A flood stopped a shipper for good

**Fixed.** Hang and lost data. A model tester found it, at 4152a8b68.

**How it showed.** A Palo Alto's 1,000 lines of 300 refusals each were 200 KB, and got a 413. syslog-ng sent that batch again for ever, so no later line came either.

**Cause.** A batch could give 250,000 rows, which no shipper can count.

**Fix.** A batch is stored in parts of 100,000 rows, each under a key of its own, so a retry after a crash goes on where that stopped. Equal lines in two parts are no repeats of each other. Beyond five million rows, lines that say they were repeated become a gap, and the reply is still 200. The tester's case now stores 300,000 of 300,000 rows, and the ten later lines.

**Test.** `ShipmentTest.aFloodIsStoredInPartsThatAreNoRepeatsOfEachOtherAndOnceThoughItIsRetried`.

**Cost.** A question may see a large batch's first parts without its last. A body over 16 MB is still refused, and leaves no gap if its shipper drops it.

**Attempt to break it.** A model tester killed the peer between the parts of 900,000 rows. The same batch again gave each row once. A longer one had its 999 stored lines held, and the rest stored.
