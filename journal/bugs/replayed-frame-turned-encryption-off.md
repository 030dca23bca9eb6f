# A replayed frame of 0.2.0 turned encryption off

**Fixed.** Security. An independent model tester of the fixes found it by reading. No release had it.

**How it showed.** Only in a simulation. A relay replayed a site's frame from before its upgrade to a peer that had since restarted. That peer then wrote to the site in the clear. Rows could go that way, though logged and charged.

**Cause.** `RelaySecrecy` took any signed frame without a key as proof of 0.2.0, and a restart forgets which frames were seen.

**Fix.** Only a probe's reply that echoes a random number of this run is such proof. Until then no call is sent or served through a relay. Notices still pass in the clear: they hold digests of the roster and witnesses' notes, and no rows.
A site that answered as 0.2.0 during this run stays one until its key arrives.

**Test.** `CallsTest.framesFromBeforeAnUpgradeGetNoReplyInTheClear`.

**What it cost.** The first relayed call from a peer of 0.2.0 may have to be put again.
