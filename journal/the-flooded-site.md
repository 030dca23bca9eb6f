# What a flooded site's stage has left to gain

## The problem

In [the corner](the-corner.md)'s surge the flooded site takes 30 ms for an answer, and 20 of them are its own stage. For the hunt's mean question it sends 400,000 rows.
Grouping is half of the stage, and packing a sixth. No method has over 5%.

Rivals ran `bench/site flooded` at once on the same cores, on a busy machine, in one run unless two figures are given. Builds that do not differ agree to about 3%.
So a small step's gain is taken from the profile's samples in the code that it changed, as a share of the whole stage.

## What was kept

| step | by itself | of the stage |
| --- | --- | --- |
| A key that is the source or NULL is grouped by ranges, once it has 131,072 groups. One more scan makes the groups with NULL. It had needed a hash table of a million, in four parts | `sources_each_minute`: 1,855 samples to 1,175 | -3.5% |
| A segment remembers the rows at which ranges ended, and tests each with two readings | searches: 900 to 600 | -1.6% |
| A group's first distinct value is kept in an array | 581 to 326 | -1.4% |
| A hint is tested on the dictionary once for all of a plan's scans | 260 to 170 | -0.5% |
| all four | 37.5 to 35.3 ms | -6% |

On three seeds that nothing was tuned on, with 450 questions each, 71595edc0 took 19.4, 17.3 and 19.5 ms, and 6e19aa243 took 17.5, 16.1 and 18.4.
That is 6 to 10% less, and includes the work on ordinary sites between those commits. None of this is of a real peer.

Two cliffs went too:

- A window over one partition of a million rows fell back four times in one question of five, and took 4.9 s where the others took 0.11. A large window now trims its vectors before it sorts, and gives the sort's room back afterwards.
  The mean of those five fell from 1,059 to 78 ms. **The cliff has only moved**, to a larger partition.
- `SortedCodes` reserved its runs, and their merge reserved them again. So rows that filled over half of the room fell back, though they could have gone in pieces.

## What failed

| guess | result |
| --- | --- |
| Selecting loops wait for their own stores, so reading four rows first will help | Bare loops, ns a row: 0.78 to 0.63, and 0.48 to 0.50. A sum: 1.13 to 1.35 |
| A byte for each group that has rows, read eight at a time, in place of reading every count | 19.7 to 19.9 ms. Setting the bytes costs what reading them saves |
| Shared groups kept in narrow vectors (6f23f7f15) | 37.9 to 38.7, and 29.1 to 30.1. Garbage fell by a sixth, and collections by 0.1 to 0.5 ms |
| Ranges of 16,384 or 65,536 codes, now that searches are cheaper | 21.5 to 23.1, and to 22.3 |
| The encoder's lengths written with a branch for each word | A tenth less in a bare loop; 21.5 to 21.3 ms |
| A kernel that picks a partition's rows | +5% for one shape, and -15% for another. Neither is in the hunt |

## What is left

Looking codes up and decoding them take about 2 ns a row, where a bare look-up takes 0.5 in the cache. A flood's dictionary has two million sources in 24 MB, and each question reads through two thirds of it.
We do not expect a third from more work on the loops. That needs fewer rows to be sent, or one grouping for all of a question's passes.
