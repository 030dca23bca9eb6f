# Keeping answers

This entry was put together afterwards, from the code and its history. **Only one design was built**, and
no record shows that the others were measured. The number of keepers was, later.

## The problem

An ID must always fetch the same answer, with no operator, after the peers that made it have gone.

## The choices

| chosen | instead of | why |
| --- | --- | --- |
| The ID is a hash of the answer | a name that someone assigns | It cannot name two answers, so keepers need no agreement |
| Copies are encrypted under the ID, and filed under its hash | plain copies | A keeper is any member, and should not read others' questions |
| 16 keepers, and the ID is given at 12 copies | fewer | With 30% of disks lost at once, the chance of losing any answer is 2e-5 with 16 copies and 0.2% with 12 |
| Repair compares 4,096 *shelves* by digest | each answer | Its cost follows the shelves, and answers never expire |
| Stand-ins only below 12 keepers in reach | one for each absence | Most absences are short, and each would copy whole shelves |
| The keeper fetches what it lacks | holders send | Fifteen holders would each send the same copy |

[durability.md](../docs/durability.md) has the arithmetic. In simulation, 300 sites lost 1,765 disks in two
hours and then 30% at once, and all 440 answers survived, with 7 copies at the least.

## How many keepers

`simulate durability --seconds 600 --seeds 6` at c8306e6, with the two numbers changed: 300 sites lose disks for ten
minutes, and then 30% are destroyed at once. Each seed stores 223 answers.

| keepers, and copies before the ID | seeds in which every answer was fetched | frames in the six runs |
| --- | --- | --- |
| 4, 3 | 0 of 6 | |
| 8, 6 | 6 of 6 | 5.99 million |
| 12, 9 | 6 of 6 | 5.96 million |
| **16, 12** | 6 of 6 | 6.36 million |

With four, the arithmetic expects about two answers lost in each seed; we did not look further into those failures. With eight it expects
one in about 70 seeds, so this trial cannot tell eight from sixteen. In seed 1, the worst placed answer was left with 3 copies
against 8. The case for sixteen is still the arithmetic, for a pact that fills all 4,096 shelves. It costs 6% more frames
than eight, and twice the disk.

## What went wrong

- Keepers picked by a hash lie behind cold links, so the root [tries salts](tracks.md#keepers) until they
  are in its own cell. Busy cells then kept more, so this was [later undone](spreading-answers.md).
- A root that was cut off while storing [noticed nothing](simulator-findings.md).
- Repair [waited for ever](mute-members.md) on a member that was linked and mute.
- We took a checksum of a copy's bytes to be enough. A file that held another answer's bytes, as after a bad restore,
  passed it. It was never served, but counted as a copy and was never mended. The checksum now covers the name.
- The names of a peer's copies stayed in memory, without a bound. They are now [only on disk](long-runs.md#the-names-of-answers).
