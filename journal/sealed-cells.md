# Sealed cells, and rounds

## The problem

At 3,000 sites, 2.5 fail each second. An answer must be exact over a named set of sites, in every
partition of every stage, although that set cannot be known when the query starts.

## Options

These are from the timing model that the project started with; we did not run it again.

| option | result |
| --- | --- |
| Push tuples, stop at a timeout | Exact over no set of sites |
| Fix the manifest first, start again if a listed site fails | 19% of queries in time at 3,000 sites |
| Every site sends to every reducer | 192,000 messages, a fan-in of 3,000 |
| **Seal each cell, then choose the manifest, then rehash** | p50 2.3 s, p99 4.1 s, with no queueing |

Once a custodian holds a site's contribution, that site may die without harm. The query then rests
on 64 peers instead of 3,000.

## Three simplifications

The starting design had further, disjoint seals for late sites, separate reducers, and result IDs
that carry the hashes of all their inputs. Working through its failure table, each turned out to be
replaceable by something with fewer states. These were decided on paper, not by measurement.

**A later seal replaces the earlier one.** Merging is associative, so a custodian merges latecomers
into what it has and seals again. The root takes one seal from each cell, and a cell is a range of
hashed names fixed by the query, so chosen seals cannot overlap. The root compares them by name all
the same.

**Custodians are the reducers.** With separate reducers, 128 peers can fail a query instead of 64,
and there are two repairs. Now there is one: collect that cell again, and start another round. The
cost is that losing a reducer always means collecting a cell again, though sites have kept their
contributions and the other reducers their slices.

**A round names custodies, not keys.** The danger is two executions of one partition, which SQL lets
differ (a LIMIT without an order, a sum of doubles), feeding different readers. Hashing every slice
would detect that. Instead it cannot happen: a custody has a random ID that dies with its memory, it
runs each round once, and every request for a slice names the custody. A restarted peer has another
ID and says "gone".

Old rounds are not cancelled. Each is exact over its own manifest, so if a suspected custodian was
only slow, its round may still win.

## Ceilings

The starting design suggested sealing by 40% of the deadline. In a surge nearly all of a query's time
is queueing at the sites, so that would leave out healthy sites at 8 s when the tail after a seal
needs about 2. The ceilings are counted back from the deadline instead (`Timetable`).

## Wrong guesses

- We trusted the root to watch every custodian on the reducers' behalf. One that only the root could reach
  [stalled the query](simulator-findings.md).
- We took the ceilings for the lever in a surge, and moved one 1.5 s earlier. It
  [did not visibly help](attack-runs.md).
