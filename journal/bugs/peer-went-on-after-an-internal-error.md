# A peer went on computing after an internal error

**Fixed.** Crash. A model that read the documents for weakened promises found it, at 6c7137c4.

After an exception on the event loop, a peer contributed and held roles for up to 30 minutes, though a change might be half made. No trigger is known.

**Cause.** Only the watchdog and the health report looked at such exceptions.

**Fix.** From then on its engine gives no result: the site is missing as `failed`, its roles move on, and its local questions get a 429. An exception in a role's review still fails only that query. Letting the peer exit at once would restart a whole pact together.

**Test.** `InternalErrorTest`.

**Cost.** A bug that strikes every site now stops the pact until they have restarted, which takes 5 to 30 minutes or their operators. Such a peer still stores logs and copies of answers. A crash of DuckDB still ends the peer.
