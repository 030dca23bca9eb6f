# `muster token add` could make every other token invalid

**Fixed.** Owed answer. It was found by an independent tester of the operator's commands.

**How it showed.** Root, with the umask 027, added a token beside a peer that ran as its own user. From then on the sensor and every analyst got 401, until the file next changed.

**Cause.** The new file got its owner only after it was in place. A request in between could not read it, and `Callers` remembered that version as read.

**Fix.** The draft gets its owner before it is renamed, and a file that could not be read is read again at the next request.

**Test.** `TokensTest.aFileThatCouldNotBeReadIsReadAgain`, which fails without the fix.

**Cost.** Reasoned: while the file is damaged, each request reads it.
