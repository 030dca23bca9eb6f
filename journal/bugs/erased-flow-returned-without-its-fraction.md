# An erased flow returned without its fraction of a second

**Fixed.** A broken promise. A model tester found it.

**How it showed.** A flow was imported from nfdump's JSON, and its address was erased. nfdump's CSV, which has whole seconds, brought it back.

**Cause.** An erasure knew a row in another zone or year, but only to the millisecond.

**Fix.** An erasure also hashes each row's second. A row of that second is held as `possibly_erased` if just one of the two has a fraction.
The first form held every row of that second, in any zone, which `PostedRowsTest` showed to be a needless doubt.

**Test.** `OtherFormatTest.anErasedFlowStaysOutWithOrWithoutItsFraction`.

**Cost.** An erasure takes up to 200 kB more, and each row that is dated before one has two more hashes looked up. Erasures of 0.4.0 lack these hashes.

**Attempt to break it.** It held for a model tester, also for a shipped record. An FTD's event that the site had never seen, and that began a second before an erased teardown, was stored.
