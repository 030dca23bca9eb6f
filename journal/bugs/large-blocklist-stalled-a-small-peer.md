# A large blocklist stalled a small peer

**Fixed.** Crash. Two independent model testers found it, at 6c7137c4.

A blocklist of 4.4 million entries stalled a peer with 700m, which reported no problem.

**Cause.** A list is gathered on the heap, so that it is committed whole. The heap filled, and the JVM did little but collect.

**Fix.** The reading is a job that [the heap's alarm](../heap-alarm.md) stops. The source then reports that the file is too large for `MUSTER_MEMORY`, and the last list stays in force until the file changes or the peer is reloaded.
A list that is too short to have filled the heap is read again at once, so a heavy question cannot have it refused.

**Test.** `InterruptionTest` has the alarm. `ReloadIT.aBlocklistThatIsTooLargeForTheHeapIsRefusedAndTheNextIsLoaded` gives a real peer such a list.

**Cost.** Questions that are being computed at that moment are shed too.
