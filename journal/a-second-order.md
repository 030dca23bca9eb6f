# The logs in a second order

## The problem

A site's recent rows are [sorted by source](sorted-minutes.md), so whatever is grouped, searched or joined by source is done [one range at a time](grouping-by-ranges.md), in the processor's cache.
Destinations had none of that. A grouping by destination and port filled one hash table of up to 48 MB, and started again in four parts if that was too little. A window by destination sorted all the rows at once.
At the largest site such shapes of `bench/practice.sql` took 55 to 165 ms, and made up to 175 MB of garbage each.

## The design

- `ResortedSegments` keeps a copy of each segment that is sorted by destination. The first scan that wants one makes it, by one radix sort and one gather for each stored column.
- The copies borrow what the logs leave of their memory, up to half of it. They go when the logs need the room, or after two idle minutes. A window that does not fit is read by source, as before.
- A reader tells `Pages.of` which addresses it would like ranges of. `SegmentScans` gives it that order, unless a search in the other leaves an eighth of the rows or less.
- No operator has a second implementation. Each already asked its input what it was sorted by.
- A union of the logs (`UnionOfLogs`) and a key that picks one of a row's addresses (`EitherRanges`) are read by ranges too: each end from the scan that is sorted by it.

## What it gained

Times are thread CPU for a site's own stage, from `bench/site`, on a shared machine whose load was between 20 and 45 on 32 cores. Rivals ran at once on one core, which adds about a quarter to both.
They include making the copies, and compiling the new loops. Every pass sent the same rows.

| largest site, `practice.sql`, one run, ms | without the second order | with it |
| --- | --- | --- |
| the mean question | 43.6 | 36.2 |
| its garbage, MB | 29.7 | 20.0 |
| `busiest_servers` | 200 | 83 |
| `usual_size_at_a_server` | 105 | 48 |
| `both_ways_together` | 200 | 162 |

At the flooded site, together with a merge of dictionaries that skips long runs (`SortedSets`), `both_ways_together` went from 510 to 155, and `hosts_at_either_end` from 502 to 106.
The hunt groups by source, and gains next to nothing. [The other changes of that time](shapes-and-loops.md) have the totals.

**It costs** as much memory as the window's own rows, within the limit that the copy already had. The first question of its kind sorts the window, once.
A dense grouping by destination alone gained only a fifth to a third. We had expected more, but its totals were mostly in the cache already.

## Tried, and left out

| option | numbers, ms | verdict |
| --- | --- | --- |
| Grouping the logs again in the other order, when a join or an exchange wants that. It is in "Take the worst cliffs out of ordinary hunting shapes" | Without and with: `round_trips` 529, 490; `unanswered` 187, 199; `hosts_that_call_listed_addresses` 39, 36. `lopsided_pairs` did not move. Under a flood it took 211 for 127, until a test for hot addresses was added | Removed. The second grouping costs what the join saves |
| The same below another grouping | `targets_of_the_unlisted` 6 to 17, `rare_destinations` 21 to 37 | Removed |
| The order of destinations for a distinct count of sources | Flooded `victims_by_sources` 27 to 66. No gain elsewhere | Such a count keeps the order of sources |
| Ranges for a single key that picks an address | `producers_and_consumers` 23 to 25 | Only where there are several keys, or a distinct count |
| A permutation of each segment in place of a copy | Not built. Every range would touch a new cache line for each row and column | |

## What is left

A flood's victim is one code with a million rows, so its range is not small. Its rows are sorted by source within each segment, and nothing uses that yet.
