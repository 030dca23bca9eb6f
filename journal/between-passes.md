# A site keeps what a scout has computed

## The problem

A site's own stage is 15 to 22% of a peer's CPU, and most of the largest and the flooded sites'. The aim was to remove whole pieces of it.
**On the hunt that failed: it gained 0 to 2%.** Where a flooded site has a thin link, so that plans spare it, the stage gained 5 to 14%.

Each site's plans and batches were recorded once from `SiteBenchmark`. Rival builds then played them at once on one core, with the options of `bench/site`, and with each later pass 12 questions after its scout.
Times are thread CPU for the mean question, on a busy machine. Builds that do not differ agree to about 2%. None is of a real peer. The builds gave the same bytes in every pass, but for [one bug](bugs/false-test-dropped-the-window.md).

## The fixes since 0.4.0 cost the stage nothing

| ms, 750 questions, with a profiler on | median | largest | flooded |
| --- | --- | --- | --- |
| 4152a8b68 | 6.96 | 19.90 | 27.51 |
| cdb32c379 | 7.00 | 19.96 | 27.69 |

## Where it goes

| % of the hunt | median | largest | flooded |
| --- | --- | --- | --- |
| new batches, with the small question that brings each in | 13 | 9 | 8 |
| `hosts_ports_and_sites_per_source` | 9 | 10 | 7 |
| the dearest other shape | 3 | 5 | 7 |
| all look-ups | 10 | 5 | 3 |
| scouts | 5 | 6 | 4 |
| the passes after them | 12 | 12 | 12 |

We had guessed that a few shapes hold half. At the ordinary sites it takes the batches and a dozen shapes. In a profile of 48 real peers, kernels were 57% of the stage, the code around them for each page 21%, code that runs once for a question 16%, and adding batches 3% more. Outside the kernels no method had 2%.

A plan that spares a giant (`-Dgiant=true`) has a scout for the whole flagship family: 1.6 passes a question, for 1.3. That mix was a tenth to a quarter dearer, in separate runs. **We took it for the hunt's, which it is not**, since the hunt's flooded sites have fast links. Most of this work was chosen on it.

## What was kept

- **`Handover`.** The passes of a question read one snapshot, and a later one mostly repeats its scout's groupings. The scout leaves its packed batches (`KeptBatches`) and its groups, up to 262,144 (`KeptGroups`). Batches have changed the codes by then, but not their order, so one `CodeShift` mends them and no old dictionary is held.
  It takes only spare room, at most 7% of the heap, and for 20 s. A full cache refuses new entries, since in a surge the oldest is the next to be wanted.
- **`KnownTruths`.** Tests of the site's name are decided when the stage is planned. What a plan asks only of a giant then reads no segment elsewhere, its test of `packets` no longer rules out the roll-ups, and an anti join with nothing is no join.
- **`AddressHashes`.** A hint hashed every address of the dictionary, which took about 10 ms under a flood. The first 16 bits of each hash are now kept, and only the addresses that these leave are hashed. They take at most 4% of the heap.

| each change by itself, with a giant, % | median | largest | flooded |
| --- | --- | --- | --- |
| tests of the name, and the empty anti join | -0.3 | -4.2 | -1.8 |
| a scout's batches | -1.8 | -1.7 | -0.4 |
| a scout's groups | -3.3 | -10.9 | -5.8 |
| kept hashes | -1.6 | -2.2 | -2.1 |
| A few rows walk back to their subnet's start, without a table of all codes. A flood's first range is short. A segment that passes nothing is not searched again | -1.0 | +0.5 | -1.2, and 7% less garbage |
| Hints on groups are tested by code. What reads only the site's own row is kept, as a blocklist's rows are. The scout does not copy its groups | -1.4 | not timed | -0.4, on two classes of shapes |

Each is one run, so the smaller figures are within the noise.

| all together, %, on seeds that nothing was chosen by | median | largest | flooded |
| --- | --- | --- | --- |
| the hunt | +1.9, -1.3, -1.6, +0.1 | -1.7 | -1.4 |
| the hunt with a giant | -4.9 | -13.6 | -6.5 |
| `practice.sql` | +1.6 | | |
| `unseen.sql` | +7.7, +0.6, +1.6, +2.7 | | |

So it seems to cost `unseen.sql` 2 or 3%, and we did not find why. The hunt's dearest shape fell by 14% at the median site, and by 21% at the largest.

## What lost

| idea | result |
| --- | --- |
| A join searches its networks by their last field alone, without branches (1649b57ea) | Nothing on the hunt. `flagship_joined_to_blocklist` took 4.5% less, in a run where unchanged work took 3.4% less |
| A hashed range is sized by the rows that have passed the filter so far | On nine shapes that hash: +2.0% at the largest site, +0.9% at the median |
| A hash table grows in fewer steps, and probes with a branch until a third of the keys are new | Within 1.2% on those shapes |
| Other probing loops, on 10 million of the largest site's own keys, of which 18% were new | ns a key: today's two 6.7 to 9.5 and 5.0 to 7.5; one multiplication 5.8 to 9.5; key and number in one slot 6.9 to 9.9; keys alone 5.1 to 6.7 |
| A mask of the combinations in each 64 rows, to pass over them | The loop's share went from 2.2% to 2.1% |
| Roll-ups of five minutes at up to 85% of their rows. At 70% none of the three sites keeps one | +0.5% at the median site, -1.0% at the largest |
| Reusing scratch arrays. As a cheap trial, a young generation of 5 MB | +1.3% and +0.3%, without the collector's time |
| Roll-ups for conditions that compare the ports only where `reply` is NULL. Not built | Those spellings are no dearer than the others. The rows that pass are mostly a source's only one in their minute |

## What is left

The cost follows the rows that pass the filter, at 15 to 30 ns each through some ten loops, on top of about 1.7 ms for any question. Each of these is 1 to 4% of one site's stage, by the profiles, and none was built:

- An aggregate over a join of the two logs enumerates every pair.
- Each of 6,000 rules is tested, interned and sorted again for every question.
- A correlation makes nine binned sums, of which five differ.
- A giant groups all its sources to find those that it has seen once, where `LoneRows` could tell.
- Each batch still copies a flood's dictionary.

In a long surge a later pass may find that the copy has moved on by more than 16 batches. It then reads a newer snapshot, and takes nothing over. We did not count how often.

## Planted bugs

`BetweenPassesTest` caught all three: codes that were not shifted, rows taken from another snapshot, and the dropped window.
