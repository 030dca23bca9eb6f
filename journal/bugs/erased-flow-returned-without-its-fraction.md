# An erased flow returned without its fraction of a second

**Fixed.** A broken promise. A model tester found it.

**How it showed.** A flow was imported from nfdump's JSON, and its address was erased. nfdump's CSV, which has whole seconds, brought it back.

**Cause.** An erasure knew a row in another zone or year, but only to the millisecond.

**Fix.** That likeness is now hashed by the whole second. Such a row is held as `possibly_erased`. Rows are also sought in the earlier form, which erasures of 0.4.0 have.

**Test.** `OtherFormatTest.anErasedFlowStaysOutWithOrWithoutItsFraction`.

**Cost.** Two more hashes are looked up for each row that is dated before an erasure. A row of the erased address with the same ports is held if it lies in the same second of a quarter of an hour, where it had to lie in the same millisecond.
