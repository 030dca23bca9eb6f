# A CUBE of five columns ended a small site

**Fixed.** Crash. An independent model tester of the engine found it, at 6c7137c4.

A site with 300,000 recent flows and 700m ended with `OutOfMemoryError`.

**Cause.** A cube has 32 exchanges, and each kept uncounted memory until the job ended. In a heap dump, 83 MB hung on the key of `OrderCheck`, which pointed at a whole run, and 25 MB on the arrays that each `Aggregation` keeps for its next range.

**Fix.** The key lives only for one check. An aggregation frees its arrays when its reading ends, `ExternalSort` does not keep the room in which it sorted a long run, and a finished exchange drops its buffers. The question is now answered.

**Test.** `OrderCheckTest`.

**Cost.** Those arrays are allocated once or twice more for each grouping. It was not measured.
