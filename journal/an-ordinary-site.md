# The stage of an ordinary site

## The problem

[The corner's](the-corner.md) surge lacked about a fifth of the CPU that it needed. The largest item on its slow machine was the engine at the eleven sites that are not flooded: 5.9 ms an answer each, and 0.8 of planning.
We wanted 30% off that. **The stage gained 11 to 14%, and planning 21%.**

The profile was flat. Kernels took 45%, no method more than 3.6%, and no shape more than 7%. Real peers showed much the same profile as `bench/site`.

## How it was measured

[Rivals on one core](fewer-instructions.md) had agreed only to 10% at this site. So copies of `bench/site` now passed a token around a ring of pipes, and took turns at every pass of every question, each after writing 8 MB to empty the caches.
Two copies of one build then took 5.00 and 5.05 ms, though that build took from 4.6 to 6.5 in other runs. Compare figures only within a line. Each is one run of 500 to 900 questions.
In every run, each plan and each contribution had the same hash of its bytes in all the builds.

## What each step gained

| step | the stage, ms | planning, ms |
| --- | --- | --- |
| Setting up. A condition is substituted once, where it was three times. A table's fields are worked out once, and a page makes only the vectors that are read. Loops replace streams, views and records' own `equals`. What is tested once for each code is not hashed as well | 4.92 to 4.57 | |
| Loops, with the step before: keys packed with vectors, dictionaries matched by merging, hints without a search, and kernels for the estimator | 6.54 to 5.95 | 27.4 to 23.1 |
| Hashing with vectors, bands searched from the last place, and more loops for streams. This also has the first of [the flooded site's](the-flooded-site.md) changes | 5.58 to 5.30 | |
| A table's copy is looked up once a second. The parser keeps its prepared statement | 5.34 to 5.29 | 20.4 to 19.5 |
| **All of those, on two new seeds** | **4.57 to 4.09, and 5.10 to 4.39** | **19.4 to 15.4, and 22.2 to 17.4** |
| The same at the largest site and at a flooded one, on 300 questions | 11.8 to 10.6, and 23.2 to 21.2 | |

Most single changes are too small to time. These show in the profile:

| change | share of the engine's threads, % |
| --- | --- |
| Packing keys with vectors | 1.7 to 0.25 |
| Hashing in a loop of its own: the two loops that add keys | 4.6 to 3.0, of which 0.8 only moved to another loop |
| A band's search | 1.6 to 0.7 |
| Finding a table's copy | 0.8 to 0.15 |
| The hash of a store's head, which was a record's | 0.6 to 0.06 |

**The optimising compiler uses vectors only where two arrays of one type have the same index.** Packing wrote `words[row - from]` from `values[row]`, and took 0.74 ns a row. With one index it takes 0.12.
Widening ints takes 0.09, but chars 0.41, since Java 25 has no vectors for that. Most columns are chars.

## What failed

| guess | ms before | after | |
| --- | --- | --- | --- |
| Pages of 2,048 rows, to stay in the first cache | 5.00 | 5.08 | |
| Ranges of 131,072 rows, for fewer searches | 5.30 | 5.36 | |
| Ranges of 8,192 codes, for less to zero | 5.30 | 5.55 | |
| Reading the table of codes through before a scan | 5.29 | 5.33 | |
| No array of each source's first key, which was made for floods | 4.09 | 4.06 | |
| The quick compiler inlining up to 90 bytes | 5.00 | 5.01 | |
| Huge pages for all anonymous memory | 4.39 | 4.32 | takes 48 MB |
| The optimising compiler for collections, method handles and messages | 4.92, 5.95, 4.09 | 4.70, 5.58, 4.03 | takes 20 s more of compiling. No one of the three gained by itself |
| The same for the whole engine | 5.95 | 5.74 | takes 57 s more |
| The same for everything | 4.92 | 7.19 | probably still compiling |

Four more left their share of the profile about as it was, and were taken out again. The first two are in bfc9ec59c, and the third in 57a83f355.

- Filters that branch while few rows pass. A bare loop took 0.28 ns a row for 0.77, but few of a site's filters are so sparse.
- Searching for a network's first address by 64 bits of it, without branches.
- Long division as a kernel.
- Growing vectors in optimised code, which zeroes faster. So we take that cost to be the misses of fresh memory.

**We took a question's set-up to be waiting for main memory.** But running each pass twice, and counting only the second, gave 3.88 ms for 4.39, and the smallest look-up still took 0.8.
So warming the caches, as by running questions in trains, can gain little more than a tenth.

## Against 3acf31bf

The builds took turns at every question, each with its own options and plans, on three seeds on which nothing was tuned. The machine was busy. These are not real peers, and have no start-up cache.

| a site's own stage, ms | 3acf31bf | 4d5f018c6 | factor | wanted, at least |
| --- | --- | --- | --- | --- |
| median | 12.2, 13.3, 12.5 | 4.27, 4.61, 4.45 | **2.86, 2.88, 2.80** | 3 |
| largest | 62.4, 52.1, 58.1 | 12.1, 11.5, 12.2 | 5.15, 4.53, 4.75 | 4 |
| flooded | 156, 162, 161 | 19.5, 20.3, 20.8 | **7.98**, 8.01, **7.73** | 8 |

**So the median site misses its goal, and the flooded one does in two runs of three.** At the median site and the largest, no shape of the hunt is slower than it was. We did not compare the flooded site's shapes.
On `bench/varied.sql`, in one run, the median site gained 3.7 times. Two thirds of what is left there is `bytes_per_second`, whose exact quotient for every row takes 950 ms.

## Distance from the memory's bandwidth

The limit is an estimate: the stored bytes of fifteen minutes' rows at 30 GB/s, which one idle core reads. Those are 300,000 rows at the median site, and 1.4 million at the others.
Each cell has the ms of a whole question, with every pass and its packing, and then how many times the limit that is. They are means over the three runs above.

| family (shape) | bytes a row | median | largest | flooded | the largest part at the median site, after setting up |
| --- | --- | --- | --- | --- | --- |
| by source (`top_talkers`) | 7 | 2.7, 39 | 7.7, 23 | 26, 79 | |
| by source, with a blocklist (`flagship`) | 9 | 3.2, 36 | 7.1, 17 | 32, 76 | widening, packing, adding |
| by source and port (`ports_per_source`) | 7 | 8.0, 114 | 24, 72 | 40, 121 | hashing and sorting keys |
| by port (`ports_heating_up`) | 5 | 3.8, 76 | 10, 43 | 11, 48 | |
| by time (`moving_average`) | 5 | 1.7, 34 | 3.7, 16 | 5.5, 23 | |
| sent in another order (`sources_each_minute`) | 7 | 7.2, 103 | 25, 76 | 57, 176 | sorting twice |
| top groups (`top_conversations`) | 13 | 11, 84 | 30, 49 | 22, 36 | the sketch |
| top rows (`biggest_flows`) | 3 | 3.2, 108 | 5.5, 39 | 4.9, 35 | |
| a join (`flows_soon_after_a_denial`) | 11 | 16, 142 | 81, 158 | 43, 83 | searching the band |
| a look-up (`indicator_hits`) | a search | 2.1 | 3.0 | 2.6 | |

## What is left

- **Half of the median stage is outside the kernels**, in code that runs once for a step or a page. Planning the steps is 8%, opening scans 5%, and making lambdas 2%. No two questions have the same constants, so only plans with parameters could be kept.
- Scratch is still 2.2 MB a question, and takes about 5% with its copying. A pool would need an owner for every vector, and its memory would be as cold. It was not built.
- Selecting and widening rows take about 15%, at 0.4 to 1.2 ns a row in each loop. With vectors for chars and for filters that could be a fraction, but the [Vector API](fewer-instructions.md#the-vector-api) is still in its incubator.
- Hash tables take 7%, and packing 4%.
