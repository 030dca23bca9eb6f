# The upgrade drill sometimes did not start a peer that it had stopped

**Fixed.** Crash or hang. It was found by [a run of `checks/upgrade`](../fault-runs.md#every-drill-and-slow-check-after-the-fixes). The fault was in the drill, and not in the peer.

**How it showed.** During the rollback the drill ended with "site-0001 ended". That peer had left in good order, and its log had no further start.

**Cause.** The drill waits until the old process has ended, and then starts one unless its child is alive. Java counts a child as alive until another thread
has reaped it. On busy cores that was still so after 25 of 400 stops.

**Fix.** The drill waits for the child to be reaped, as it does after a crash. Its limits, load and checks are unchanged.

**Test.** `ShareIT.everySwitchOfBuildStartsAProcess`. It meets the race only by chance, and met it within its first turns on busy cores.

**Cost.** None.
