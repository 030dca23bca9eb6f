# Wrong answers from a filter that DuckDB optimised away

**How we knew.** `muster chaos overload`, with 12 sites squeezed onto four busy cores, reported 201 wrong
answers of 1,297. Each was a little too large. The simulator models the engine and could not have shown
this, and some 7,000 checked answers on real processes before it had all been right.

**Finding it.** Look-ups return one row for each site, so we held the recorded ones against the reference
again, site by site. From one moment on, one site had about 25 flows too many for each attacker, in every
window. That is one batch, counted twice. We first suspected the summaries that sites share between
queries, then a batch committed twice. Neither fitted: a look-up's count was off too, and no receipt had
the wrong sequence.

A snapshot is the filter `batch <= N`. When DuckDB prepares a statement and its statistics show that no row
has a larger `batch`, it removes the filter. It then runs the statement in a new transaction. A batch that is
committed in between is visible, and nothing is left to filter it out. The engine's copy of recent rows took
batch N+1 in with batch N, and took it in again when it moved on to N+1.

Seven lines of JDBC confirmed it: prepare, insert on another connection, execute. The count was 20 where it
should have been 10. With `BEGIN` before the prepare, it was 10. The gap is normally well under a millisecond,
which is why it took starved threads and a batch a second to hit it.

**Options.**

| | |
| --- | --- |
| Write the filter so that the optimiser cannot see through it | rests on what the optimiser cannot do yet |
| Hold a transaction for as long as a snapshot is pinned | costs every query two statements, also those served from memory |
| **One transaction around each statement that reads the store** | chosen: `Snapshot.read` |

`SnapshotTest` commits a batch in that very gap, and fails without the transaction. The same drill then checked
1,417 answers and found none wrong.

**Our wrong guess** was that a filter on an immutable column gives a fixed snapshot with no help from
transactions. It does only if the filter is really evaluated.

A `holes` run at 20% churn, on a build from before the fix, also had one answer of 161 a little too large. We did
not trace that one. With the fix, the same run had none of 151.
