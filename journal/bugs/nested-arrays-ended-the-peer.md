# One body of nested arrays ended the peer

**Fixed.** Crash. An independent model tester of the guards found it, at 6c7137c4.

Megabytes of arrays, 400 deep, ended a peer with 1364m: as a STIX bundle for `/v1/lists`, or as rows for `/v1/exports`.

**Cause.** Both were parsed into trees, at some fifty bytes for each bracket.

**Fix.** A bundle's `value` is skipped unless it is a scalar. An export's tokens are counted before its tree is made. All large parsing can be stopped by [the heap's alarm](../heap-alarm.md).

**Test.** `CrowdedPeerIT.everyCallBearsDeeplyNestedBodies`, which takes its calls from the peer.

**Cost.** None that we know of.
