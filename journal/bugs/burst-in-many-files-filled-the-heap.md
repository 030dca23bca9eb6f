# A burst in many files of a pattern filled the heap

**Fixed.** Crash. An independent model tester of the connectors found it, at 6c7137c4.

**How it showed.** 200 files each got 25,000 lines within 20 s. At 3g the peer did little but collect garbage, and answered nothing for two
minutes.

**Cause.** Each file had a thread, which parsed a batch and kept it while it waited for the store.

**Fix.** A pattern has one thread, and all of a site's followers share two permits to hold a batch. See [the design](../patterns.md).

**Test.** `PatternFollowerTest.aPatternHasOneThreadWhichAnotherSourceDoesNotDisturb`. It checks the threads, and does not fill a heap.

**Cost.** Reasoned: two files on a hung file system hold up all other followers.
