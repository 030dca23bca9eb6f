# Grouping one range of sources at a time

**Problem.** A flooded site took 155 ms for a question of the hunt, and made 87 MB of garbage (`bench/site flooded`). A million groups were held whole, then decoded, copied and sorted.
In 600 questions it fell back to DuckDB 28 times for want of heap, and 18 times for ties at a LIMIT. Three shapes took 1.4 to 1.8 s each.

Times here are thread CPU on a shared virtual EPYC whose load was between 30 and 90 on 32 cores. The same build took 155 ms at one time and 198 at another.
So rivals ran side by side where that is said, and other figures are good for factors only.

## The design

- `GroupKeys` turns keys into cheap *parts*. An address is its code. A subnet is the code of its first address, since a subnet's codes are neighbours. `CASE WHEN … THEN address END` is a flag and a code.
  A key that follows from others has no part. Expressions restore the keys afterwards, so nothing downstream meets a new kind of column or a NULL code.
- `Aggregation` numbers the rows by the parts' digits if their bounds are small, and otherwise in a `KeyTable` of packed words. `Totals` adds by number. If a part is the source, all that happens for 32,768 codes or rows at a time, in the same arrays.
- The result, `Grouped`, can itself be read by ranges. So groupings of groupings, joins, top-N and packing form a chain with nothing held whole. Only its first 4,096 groups or so are made at once, which lets other rules treat a small result as known.
- A range that outgrows 48 MB or the operators' room is read four times, each time for a quarter of the keys' hashes, and so on. That bounds the groupings that have no source among their keys, and a single source with very many groups.
- Rows that must be sent in another order, such as by minute and then source, are held as codes in short sorted runs, and merged (`SortedCodes`). Without room for those they go out in several sorted pieces, which packs less well, and a replay then has other bytes.
- `TopRows` ranks in one pass, by all the sort's keys, so a million tied groups are never held.

## Options

| option | numbers, in ms for a question | verdict |
| --- | --- | --- |
| Hold all groups in narrow columns, and stream nothing | About 40 MB for an hour's flood, for each grouping of each job. Not built | Simpler, but not bounded |
| Keep totals between questions, as before | Every batch changes the codes | Removed. A plan of two or three passes now groups in each, which is why those gain least |
| Ranges of 8,192, 16,384 and 32,768 codes, side by side | Flooded top talkers 27, 26, 25. Ports per source 70, 61, 61 | 32,768. We expected the second cache to decide. The cost of a page, with its search in each minute, weighs as much |
| **Each source's first key in an array, and only further ones hashed**, side by side | Flooded: ports per source 76 to 60, horizontal scans 230 to 197. Largest site: 41 to 41 | Kept |
| One sort of all the rows, against **short runs that are merged** | Flooded sources each minute: 336 and 423, against 115 to 174 | The whole sort missed the cache for every row |
| A sketch's counts in longs, against **bytes** | Flooded vertical scans 88 to 52, largest 73 to 42 | A million buckets take 1 MB, not 8 |
| Reading every eighth row's code first, as a prefetch, side by side | The look-up was 6.5% of the time with it, and 5.8% without | Failed |
| Reading a large hash table's slots before probing, side by side | Flooded sources each minute 147 to 157 | Failed |
| Searching every minute to size a range | 4% of a flooded site's time | The scan now estimates |
| Only streaming, with the hash table's loops outside `kernels` | Flooded horizontal scans 1,490 to 520, but the largest site's 90 to 94 | Ranges alone do nothing for a site whose groups were in the cache already |

We first took 40 unequal passes between two builds for a bug. The planner's sample is drawn at random, and some plans turn on it: one sends 1,000 rows from a flooded site where the other sends a million. The benchmark now seeds it.

RESULTS
