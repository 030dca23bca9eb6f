# A cancelled download dialled its feed again

**Fixed.** A needless connection, which failed a test now and then. A developer saw that failure under load.

**How it showed.** In `BlocklistsTest`, the server got a connection without a request just after its feed had been removed. A loop of 400 such downloads had 33 of them.

**Cause.** `cancel(false)` ends only the future. Java's client then took its own shutdown for a broken connection, and began to repeat the request.

**Fix.** The exchange is cancelled too. The same loop then had none.

**Test.** `BlocklistsTest.aCancelledDownloadDoesNotDialAgain`.

**Cost.** None.

**It came back once,** in a full run of the tests. By reading, an interruption that came between the request and the start of its watch ended the download without cancelling the exchange, and so did the time limit. The exchange is now cancelled on every way out.
With 500 rounds of that test on crowded cores, 3 of 48 runs failed before, and none of 48 after. A pause that was put into that window did not show the fault, so the cause is likely, and not proved.
