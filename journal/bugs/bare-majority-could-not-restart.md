# A running majority could not restart

**Fixed.** Crash or hang. It was K9 in the review of f9e5d496.

**How it showed.** With three of seven sites gone, none of the other four was ready again after a rolling restart.

**Cause.** A starting site needed more than half of the other members, even with nothing to publish.

**Fix.** Half of the others are enough for a site that has its roster and no record to spread. They overlap every record's holders, which are more than half of the others and the publisher too.
Witnesses that are away are replaced while the site runs. After 30 s, a site that has lost nothing counts its own disk in the read quorum for answers.

**Test.** `BecomingReadyTest.aBareMajorityCanRestartOneByOne`.

**Cost.** None in speed. In a bare majority a restart can take 30 s to be ready, though the site is counted sooner. With fewer than half running, a refusal still calls the restarted sites `unreachable`.
