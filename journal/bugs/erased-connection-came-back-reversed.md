# An erased connection came back with its ends swapped

**Fixed.** Wrong answer. An independent model tester of the operator's tools found it.

**How it showed.** An erased ASA connection was stored again when its Teardown line was read without its Built line.

**Cause.** The parser orients a row by the Built line, and the bars were searched for one orientation.

**Fix.** A row whose reverse was erased is held as `possibly_erased`, since it may also be a reply.

**Test.** `WithdrawalTest.anErasedRowWithItsEndsSwappedIsHeld`.

**Cost.** Two more hashes are looked up for each row that is dated before an erasure.

**Independent attempt.** A model tester ran both of the finder's cases again, and they passed.
