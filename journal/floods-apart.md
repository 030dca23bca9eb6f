# A flood's rows are kept apart

## The problem

Most slow passes of the `corner` profile waited for the flooded site, and the next most for the largest. The aim was a third of the hunt's cost at both, and half on shapes that nobody tuned for.
**It was missed.** The flooded site gained a fifth on the hunt, and the largest 2 to 6%.

Times are thread CPU from `SiteBenchmark`, on a shared machine that ran two to three times slower than when it is quiet. Two builds ran on one core and took turns, question by question. That brings the noise of a mean down to about 3%. None is of a real peer.
Each pass's bytes were the same in both builds, but for five shapes whose rows are now routed by the address. Three of those were run again with the old routes, and then agreed too.

## Where the time went

| ms of the mean question of the hunt | flooded | largest |
| --- | --- | --- |
| all | 32.6 | 16.0 |
| taking in new batches | 2.6 | 1.2 |
| the dearest shape, `hosts_ports` | 2.8 | 1.6 |
| the next four shapes | 6.6 | about 2.7 |

No shape is over a tenth, and the profile is as flat. At the flooded site grouping is about half, and packing 16%. A new snapshot costs 8.9 ms and 15 MB there, mostly to write the dictionary's table of codes again.

The prototype that had promised 10 to 15 times gained from dense numbers for sources, and from sums by minute. The engine [has both](sorted-minutes.md). They do little for a flood, whose sources come once each: there are as many groups as rows, and each is sent.

A simple question costs about 36 ns for each of a flood's rows: encoding 8 to 12, adding up 8, finding each range's piece of each segment 5, decoding 4, reading the groups out 3, and setting up 3.
An instruction took about 0.17 ns. Counting those that this layout and this wire format need gives a floor of about 20 ns, by estimate. A third needs fewer rows to be sent, and no faster loop gives it.

## All together

Each pair is one new seed: the mean question before, and then after.

| ms | flooded | largest | median |
| --- | --- | --- | --- |
| the hunt | 39.3, 32.1; 27.7, 22.5; 32.3, 26.0 | 15.6, 14.6; 17.2, 16.8; 17.3, 16.6 | 6.8, 6.3 |
| its garbage, MB | 11.8, 12.0 | 5.1, 5.3 | 2.5, 2.3 |
| `unseen.sql` | 11.9, 8.9 | 10.5, 10.6 | |
| `varied.sql` | 177, 168 | 136, 132 | |
| `practice.sql` | 41.6, 34.9 | 42.2, 42.3 | |

No change was made for a shape of `unseen.sql` or `varied.sql`, but the first was read and the second profiled. The later build still had the sketch through a HAVING.
In earlier runs at the flooded site, `ports_per_source` went from 55 to 29 ms, `ports_by_their_sources` from 61 to 32, and `hosts_ports` from 163 to 121.

## Each change by itself

At the flooded site, on the hunt, unless it says otherwise.

| change | ms without and with it |
| --- | --- |
| `Totals` marks the groups that have rows, where it counted them | 28.7, 28.2 |
| `Floods` gives a flood's rows their own segment. With it, a function of constant columns is computed once for a page, and a monotone one from the block's bounds | 28.4, 27.3. The split alone gave 2%, and 15% on shapes that hash |
| A reader's conditions on the address reach the scan (`Grouped.meeting`), large dense groups are not kept, and a blocklist's marks pass to the next dictionary | 28.7, 29.1: no gain in time. Garbage fell from 11.6 to 10.2 MB |
| `NumberEncoder` works on four numbers in a word, and writes the same bytes | 18.3, 17.1 on the shapes that send most. An address took 5.7 ns and takes 3.8. Widely spread addresses went from 6.0 to 6.3 |
| Ranges of 128,000 codes, where they had 32,000 | 10% less. 64,000 gave 4% less, 16,000 12% more. A piece of a segment costs about 3 µs to find, which outweighs the cache |
| `UsualKeys`, a usual value in counts of distinct values, and routing by the address alone | 26.6, 24.6. They were not timed apart. The largest site sends 4 to 10% less for `sources_each_minute`, and the flooded one 1% more |
| A scan searches for listed sources only if there are 256 rows for each, where it was 32 | At the largest site 12.6, 12.1 on the shapes that it touches. At the flooded site two look-ups got worse: 4.2, 4.8 and 5.9, 6.9 |

Thirty more shapes were then written to find cliffs. They guided these changes, which took their mean from 63.7 to 55.0 ms at the flooded site. At the largest site it went from 63.1 to 63.7. Both figures include the sketch through a HAVING, which was then left out.

| change | its shape, ms |
| --- | --- |
| `FrequentGroups` takes a single address as its key under a flood | 96, 26 and 79, 35 |
| `BinnedSums` adds its bins without big integers, and large decimals are divided without them | 459, 371, and garbage 273 MB, 36 |
| A computed text that is a key is made once for each value | 159, 88 at the largest site |
| An exact division multiplies by the inverse | 56, 36 at the largest site |
| The branches of a CASE use what was computed for their page, and a decimal formula is cast to a double in one loop | 555, 313 and 206, 188 |

The larger ranges raised garbage again. They also left wide rows no room to be sorted, which `GroupingTest` found, so a range is now shorter if its rows or totals are wide.

## Tried and left out

| idea | result |
| --- | --- |
| Shifting the table of codes in order, when addresses are added | Taking in a batch cost 8% less at the flooded site, and 8% more at the largest. It is in b5fe2ec22 |
| The leaders' sketch, through a HAVING that is a floor on the ranked total | One shape went from 62 to 20 ms at the flooded site, and from 107 to 158 at the largest. It is in 77534f8e0 |
| An encoder that picks its way for each four numbers | 14% of the encoder's time, less than the one that stayed |
| One scalar loop for differences and bytes | Nothing |
| Touching a range's totals in order before adding to them | Nothing |
| 64,000 rows in a hashed range | 1.00 and 0.99 of the time |
| Fewer open segments | 0.96 to 1.00 |

These were only reasoned about.

| idea | why not |
| --- | --- |
| Numbers for pairs of keys, given as rows enter memory | 26 to 38 MB more under a flood, for pairs that come once |
| One run sorted by source, for the whole window | Every batch would write it again, and a short window would read all of it |
| A cheaper packed form | The audit log's digests pin the bytes |
| Keeping once-seen sources at home | No site can prove alone that such a source is light in the pact. That takes a second pass |

## What is left

- Garbage is about 12 MB a question at the flooded site, as before. The heap in use was not measured. The new segments hold the same rows in fewer bytes.
- Cliffs of half a second or more: the greatest of an exact quotient for each row, `host()` of each of a flood's sources, an exact deviation for each source, and a table joined with itself on a pair of addresses.
- Each batch writes the dictionary's table of codes again.
