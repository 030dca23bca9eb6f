# A site's audit log named only the first checker

**Fixed.** A broken promise. A model saw it while [measuring the checks](../checking-steps.md): 16 of 127 readings of a site's rows were in the aggregator's log alone.

**Cause.** A site learnt of a checker only from the request for its rows. The root appoints more when that one is slow, dead or disagrees, and by then the request has ended.

**Fix.** An aggregator that shows rows to any other checker tells each site whose rows it has (`FurtherReaders`), and the site logs a `copied` entry. It takes that only from an appointed aggregator and until the query's deadline, so it is no new way to use up an asker's budget.

To wait for each site's entry before showing the rows lost on paper. A further checker is needed just when sites are failing, and one dead site would hold up its cell's seal.
So a site that is out of reach for the next ten seconds misses the entry, as it does if its aggregator lies. The aggregator's own log has it first.

**Test.** `FurtherReadersTest` stalls a checker, and compares who was shown a site's rows with whom that site was told of. `AuditedPolicyTest.aFurtherReaderIsLoggedUnlessItsQueryIsLongOver` has the entry.

**Cost.** Nothing without a further checker. With one, a call and an entry for each site of that cell.
