# The audit log did not name the member that got a site's rows

**Fixed.** Security. An independent model tester of the guards found it, at 6c7137c4.

**How it showed.** A question went to two sites in different cells. One sent all 5,000 of its records to the other, and logged only itself as their recipient.

**Cause.** Only the copy for the aggregator was logged. A site that is its own aggregator has nothing to merge its rows with, and nothing logged its push to the reducers.

**Fix.** `Output`, through which aggregators and reducers push every block, waits until a `forwarded` entry that names the reducers is on the disk. A role whose log fails resigns. Reducers now refuse to push to the asker, as aggregators did.

**Test.** `LoggedReadersTest`.

**Cost.** One more entry and sync for each role that sends rows on, charged to the asker's `audit_bytes`. A site's log names those to whom its own peer sent rows. Where its aggregator sent them is in the aggregator's log.
