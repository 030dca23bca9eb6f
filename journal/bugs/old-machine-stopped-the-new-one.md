# A moved site's old machine stopped the new one when it booted

**Fixed.** Lost logs. A model test of every order of copy, move, start and stop showed it in three forms. The first was known.

**How it showed.** The new machine's peer exited with code 4, for good, in these orders:

- `muster site move` on the old machine, a start there, the copy, and then both start.
- The copy, the address is given to the new machine without a move, and both start.
- The copy, `muster site move` on the new machine, and its first start while the old one runs.

**Cause.** In [a contest](../twins.md), a copy always yielded to its original. A later move counted only once members had stored it, which a peer behind their fence cannot bring about.

**Fix.** A claim carries its signer's latest move, and under the same admission the later one wins. With the same move, each run dials the site's address, and one that finds its twin there says so in its claim, and loses.
Reaching itself gains a run nothing, since a clone may resolve the site's name to itself. A member could dial instead, which would work without hairpin NAT, but it could then choose the winner.

**Test.** `TwoMachinesTest.ofTwoRunningPeersTheSiteStaysAndTheOtherStops` failed for six kinds of start without the fix. `TwinPeersIT.anOldMachineThatRanAfterTheMoveDoesNotStopTheNewOne` has real processes.

**Cost.** One dial for each run in a contest, which lasts up to 2.5 s longer if the address drops packets. A copy on which a move is signed now stops the running site, so sign none in a drill.
[Two cases are left](two-peers-with-one-key.md).

**Attempt to break it**, by an independent model tester of the fixes. It held under load, both ways. An old machine or a drill that still runs 0.2.0 could [stop the upgraded site](twin-of-0-2-0-stopped-the-site.md), since it knows neither rule.
