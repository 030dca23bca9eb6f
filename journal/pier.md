# What Muster takes from PIER, and where it departs

PIER (Huebsch and others, 2003 to 2008) ran relational queries over a distributed hash table.
Muster is of its family.

**How much of this is checked.** We looked for the PIER papers in the public text that we could
search, by keywords and by the phrase "dilated-reachable snapshot", and did not find them. So what is
marked *[recalled]* is from memory and unverified. *[read]* means that the project's earlier survey
saw it in the named paper; we did not read it again.

## Soft state

In PIER everything in the table has a lifetime. A publisher `put`s an object and `renew`s it, and a
renewal that finds the object gone makes the publisher put it again *[recalled]*. `lscan` walks a
node's own entries and `newData` announces arrivals *[read: Harren and others, IPTPS 2002]*. Expiry
is the garbage collector, and the publisher is the repair mechanism.

Muster keeps exactly this, and makes it the only mechanism. Each step of a query is a call that its
caller puts at a key's owner and renews (`overlay.Calls`, `overlay.SoftTable`). A renewal that finds
the call gone puts it again, one that gets no reply moves it to the next owner, and a call that is
no longer renewed expires with all that hangs from it.

It departs in what is put. PIER publishes tuples into the table *[recalled]*. Muster puts only
queries and requests: rows are replies, and rest nowhere after the query.

## Push dataflow

This section describes the first dataflow. The [present one](pushed-dataflow.md) rehashes rows as soon as they are sealed, before the manifest is chosen.

In PIER, requests travel down a graph of operators and tuples are pushed up, on one event loop that
never blocks, with the same code in simulation and deployment *[recalled]*. Muster keeps all three.
A reducer's request for a slice is its credit, and the slice is pushed when it exists.

| PIER | Muster | why |
| --- | --- | --- |
| No end of input; a timeout ends the query *[recalled]* | Every producer sends one slice, even an empty one | Otherwise slow, dead and empty look alike, and HAVING cannot be decided |
| The result covers whoever answered, each at its own moment *[read: Seaweed, VLDB 2006]* | A manifest is chosen before anything is rehashed | A site that dies halfway would be in some partitions and not in others |
| A query descends a tree, with no account of who got it *[recalled]* | A custodian asks each name on the roster | A hole has to have a name |
| Partials merge at whichever peers the route passes *[recalled]* | They merge at one custodian in each cell, and say which sites they hold | After a change of route, nobody could tell what had been counted |
| Tuples travel one by one, over log N hops *[recalled]* | Batches travel over one hop | Each hop is up to 125 ms of a 5 s budget |
| Symmetric hash join, building on arrival *[recalled]* | A stage runs once all its slices are there | See below |

The last row is a loss. Working as batches arrive would hide some of a reducer's time behind the
slowest link. We did not build it: DuckDB runs the stages, and costs a few milliseconds for each
statement, so 64 small runs cost more than one large one.
