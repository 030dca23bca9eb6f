# Many joins with one list ended every site

**Fixed.** Crash. An independent model tester of the engine found it, at 6c7137c4.

A `UNION ALL` of 95 joins with one list of 100,000 rows, each filtered differently, ended both peers at 1364m.

**Cause.** Each use of the list got rows and an index of its own. Only the cache counted them, and the job held them whether or not the cache did.

**Fix.** `QueryLists` reserves them from the job's heap, while they are made and for as long as the job runs. Without room the join is an ordinary one, which can pass to DuckDB. Only a list's first plain scan, and 8 MB of further ones, go unreserved.

**Test.** `CrowdedPeerIT.eachUseOfAListIsCounted`.

**Cost.** A cached index is counted twice while a job uses it. The question itself [was then refused](large-questions-were-refused-for-coverage.md).
