# A feed's `Retry-After` was ignored

**Fixed.** Refusal. A model tester found it, at 4152a8b68.

**How it showed.** A feed that replied 429 with `Retry-After: 3600` was asked each minute. Some count refused requests, so the list might never recover.

**Cause.** A download kept only the status.

**Fix.** The refusal carries the time, up to a day, and `Poller` waits for it.

**Test.** `BlocklistsTest.aServerSaysWhenItIsAskedAgain`.

**Cost.** A restart forgets the time, and asks once.
