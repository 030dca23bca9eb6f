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
