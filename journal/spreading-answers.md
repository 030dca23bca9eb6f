# Spreading answers over the pact, and limiting what they take

This follows [keeping-answers.md](keeping-answers.md). [durability.md](../docs/durability.md) describes the result.

## The problems

Outside testing of ba52707 found five.

- The root tried salts until an answer's replicas fell in the asker's own cell. If all 7 questions a second came from
  one cell, its 47 peers would store what 3,000 should share.
- Answers had no limit. Another site's 48 large answers filled a 200 MB disk, and that site then refused its own logs.
- A replica took any bytes from any member, and repair multiplied them: 32 MB of junk became 545 MB.
- The asking peer never saw an acknowledgement, so a root could give out an ID and store nothing.
- Stray copies were never deleted, and were listed every minute. With 4,000 at each site, idle traffic rose from 12.5 to 57.3 kB/s.

## Who sends the copies, and where

`./muster simulate growth --sites 3000 --seconds 60 --seed S`: 420 questions at 7 a second, with 5% churn a minute. Each cell
gives seeds 1 and 2. Option A is f4fd65c, and the others are 060060a merged with it. No run missed a question.
*Links* counts the peers that one peer sent frames to during that minute.

| option | p50, ms | p99, ms | mean of the slowest 5%, ms | links, mean | links, most |
| --- | --- | --- | --- | --- | --- |
| A. The root stores in the asker's cell (before) | 1,817; 1,724 | 3,267; 2,783 | 3,063; 2,724 | 102; 99 | 322; 316 |
| **B. Anywhere in the pact, through a coordinator in the replicas' cell** | 2,038; 1,982 | 3,623; 3,372 | 3,429; 3,233 | 100; 101 | 318; 305 |
| C. Anywhere; the asking peer dials all 16 replicas (seed 1 only) | 2,234 | 3,720 | 3,483 | 106 | 326 |
| D. As B, but the cell is drawn as the query starts, and its coordinator is dialled ahead | 1,995; 1,906 | 3,574; 3,480 | 3,263; 3,267 | 103; 100 | 313; 303 |

**B was chosen, and it costs about 0.24 s at the median and 0.4 to 0.6 s at the p99.** It needs no more links than A, since most askers
own a slot, and so already have a link into every cell. That cost covers both changes, the spreading and the asking peer's storing, which
were not measured apart. An answer now makes one more round trip, and goes up the asker's own link once. A large answer
asked from a thin link therefore pays more than this table shows.

C is B with `MOST_REMOTE_COORDINATORS` at 0, and remains as B's last resort. It adds 0.2 s more, and has a thin link send 16 copies.

D is 4eddbf9. We guessed that dialling the coordinator was much of B's cost, and most of its tail. That was wrong: D gained 43 and 76 ms
at the median, which is as much as the seeds differ, and nothing certain in the tail. It was removed.

Not tried: letting the root store, and forward the receipts. That would save the asker's upload. But whoever picks the salt picks the
replicas, so a hostile root could place an honest site's answer with its accomplices.

## The other choices

These were argued, and not measured against their alternatives.

| chosen | instead of | why |
| --- | --- | --- |
| A copy is signed with a key derived from its ID, and filed under a hash of that key | the asking site's signature alone | A replica can check it after that site has left or changed its key, and no member can put other bytes under a real answer's name |
| The asking site's own peer enforces its quota, and each replica enforces a share of it | one shared counter | There is no operator to hold a counter. The first gives an honest analyst a clear message, and the second bounds a modified peer |
| Repair takes a quota on one holder's word, and any amount on two | one quota for all repair | A peer that has lost its disk must be able to fetch a year's archive in a day |
| Answers leave a reserve free, and as much as they take themselves | a fixed allowance | It suits a disk of any size with no setting |
| A copy may take at most a 64th of the room that is left | first come, first served | A few large answers would otherwise end all answers. The price is that disks of 200 MB refuse an answer of 3.6 MB even when they are empty |
| A stray is deleted on 14 signed receipts from members that rank before its holder | on equal digests of the shelf | A digest covers names and not bytes. Relying only on higher ranks keeps two peers from each deleting on the other's word |

## What was seen on real processes

| trial | at ba52707 | now |
| --- | --- | --- |
| 3 of 5 sites have 200 MB disks, and another site asks for large answers | logs refused after 48 answers | the largest is refused; after 2,000 smaller ones, answers take 74 MB, and logs and questions still go through |
| 20 sites, each with 4,000 strays | 57.3 kB/s from each idle site, for good | all deleted, leaving 16 copies for each answer; 151 kB/s while deleting, and then 11.5 |
| One founder and 39 joiners, wiped one by one | 38 were ready without all their copies | none; 4,659 of 4,659 copies |
| 30 answers stored by ba52707, and then an upgrade | | all fetched, also from a site that was then wiped |

## What went wrong

- The documents gave 100 kB for a copy at 3,000 sites. It is 143 kB, and `AnswerSizeTest` now holds them to that.
- Each copy has its own key, and those keys went into the cache of members' parsed keys, where 20,000 would have stayed. They now bypass it.
- `SlowCellTest` failed when the random draws changed. It had paused the slow cell's own aggregator, so no cell was waiting for
  anybody. It now pauses only sites that cannot be the aggregator.
