# A cancelled download dialled its feed again

**Fixed.** A needless connection, which failed a test now and then. A developer saw that failure under load.

**How it showed.** In `BlocklistsTest`, the server got a connection without a request just after its feed had been removed. A loop of 400 such downloads had 33 of them.

**Cause.** `cancel(false)` ends only the future. Java's client then took its own shutdown for a broken connection, and began to repeat the request.

**Fix.** The exchange is cancelled too. The same loop then had none.

**Test.** `BlocklistsTest.aCancelledDownloadDoesNotDialAgain`.

**Cost.** None.
