# A replay was refused for a blocklist that it never read

**Fixed.** A needless refusal. A model developer found it in the code.

**How it showed.** After a blocklist was withdrawn, or 24 newer ones had come, `muster replay` of any answer from its time said that the site no longer held the snapshot.

**Cause.** The store opened an earlier snapshot only with its blocklist.

**Fix.** It needs that only if the plan scans the blocklist.

**Test.** `SharedWorkTest.aReplayNeedsNoBlocklistThatItDoesNotRead`.

**Cost.** None.

**Checked.** An independent model tester found five questions right.
