# A flood's lone rows, and a cheaper dictionary

## The problem

The flooded site is most of the late sites in [the corner](the-corner-again.md). These are shares of a site's own stage, from one profile of ten real peers under the hunt, over a steady phase and a surge. Loading longer windows is left out.

| % of the stage | median site | largest | flooded |
| --- | --- | --- | --- |
| each second's batches: adding their addresses to the dictionaries | 2 | 2 | **10** |
| sorting and sealing them, and roll-ups | 2 | 3 | 1 |
| reading and masking them | 4 | 4 | 2 |
| copies by destination | 1 | 3 | 1 |
| planning steps and opening scans | **19** | 8 | 8 |
| finding and filtering rows | 8 | 11 | 7 |
| reading columns, and decoding | 7 | 13 | 11 |
| hashing keys | 13 | **15** | 5 |
| adding totals, and reading them out | 6 | 9 | **17** |
| joins, sketches and rankings | 9 | 12 | 6 |
| sorting and packing what is sent | 6 | 6 | **18** |
| all else, such as expressions and copies | 22 | 15 | 14 |
| samples of 3 ms | 1,100 | 2,891 | 3,960 |

So sealing is cheap, and an ordinary site has no large item: no loop there has over 4%. In a run of the corner the flooded site's collector also took a sixth as much as its engine.

## All together

**The flooded site's stage gained 7 to 9%, and the largest site's nothing.** Two builds of `bench/site` ran at once on one core, for 300 questions, on a machine with a load of 100 to 240. None is of a real peer. Every pass had the same rows in both builds.

| without and with | seed 5 | 6 | 7 | 8 | the largest site, 8 |
| --- | --- | --- | --- | --- | --- |
| ms | 32.2, 29.6 | 32.2, 30.1 | 29.9, 27.7 | 28.9, 26.3 | 17.9, 17.9 |
| garbage, MB | 12.2, 10.4 | 12.5, 10.7 | 11.9, 10.2 | 11.8, 10.0 | 6.6, 6.3 |
| the collector, ms | 1.6, 1.3 | 2.7, 1.8 | 3.2, 1.5 | 2.4, 1.3 | 1.8, 0.9 |

The collector's figures turn on one or two full collections. Only seed 8 has the floors on sums, and the bounds on products.

## Each change by itself

The first line is from the runs above. For the others one process switched the change on and off, question by question, for six to eight questions of a shape. Equal work differed by up to a tenth.

| change | ms at the flooded site, without and with |
| --- | --- |
| **A batch shifts the table of codes in order**, by a table of blocks with no branch on a code. The inverse table keeps new addresses in a short list (`SerialsByCode`) | a batch: 8.7, 7.6; 9.0, 7.2; 8.7, 7.5; 8.7, 6.9. Its garbage: 14.5 MB, 10.4. **At the largest site 4.1, 4.3** |
| **Lone rows are not read if only heavy groups are wanted.** The dictionary has a bit for each address that has come twice. Any other source is a group of one row, which its segment's bounds limit. That serves a floor on a measure, and a ranking, which first tries above the bound | `top_sources_of_each_site` 24, 12. `who_blocks_the_leaders` 72, 57. `flows_of_the_top_talker` 69, 58. `hosts_ports_and_sites_per_source` 111, 94 |
| A reader of only the keys of shared groups has them made without measures | `flagship` 44, 38. `flagship_over_an_hour` 68, 54. `flagship_joined_to_blocklist` 48, 44 |
| Groups with several keys are packed a page at a time, and not 131,072 | `scans_from_a_subnet` 63, 40. `ports_per_source` 34, 29. **At the largest site seven shapes took 158 and 166 together** |

The bit and the short list add up to 0.2 bytes to an address's 12. While a batch is added, 8 bytes an address are held twice, where it was 12.

`bench/site` probably understates the second line. It shares one site's totals among 3,000, so the threshold of a second pass is often zero, and the site then sends every source.

## What failed, and wrong guesses

- We expected the shift to halve a batch's cost. For 2.2 million codes a bare loop took 4 ms for the inverse's 8 where serial numbers came in long runs, but 8 to 9 for 10 where they came 1,200 at a time. A plain copy took 1.6.
  Five other loops, with smaller tables or a second pass, took 5 to 13.
- Ranges of 65,536 codes took 299 ms for 301 on six shapes, and ranges of 32,768 took 333.
- Of five bugs that were planted for `LoneRowsTest`, one was missed at first. The floor on a sum is written as digits, so the new path had never been taken for it. It now is, and all five are caught.

## What is left

A flood's row still costs about 30 ns where each is sent, against [a floor of 20](floods-apart.md) for this layout. The flooded site's mean question is about ten times the 2 ms of a fused scan of an ordinary large site.

- A batch still makes 16 MB of new arrays, which mostly grow old and bring on full collections. Shifting in place would end that, for an estimated tenth of the stage and most of the collector's work. It needs to know that no question is reading them, and was not built.
- A hint hashes every address of the dictionary, which takes about 10 ms under a flood.
- At an ordinary site a second pass groups the same rows again.
