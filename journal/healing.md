# The end of a partition

The [outside check](outside-check.md) saw answers leave out a site that the asker could reach all along. It happened only
in the seconds after a partition had healed. Each such site was named as missing, so no answer was wrong. But the
analyst had less than was there to be had, for no good reason.

## The cause

Links came back one by one, each when TCP next retransmitted, or at its next retry. A root that had its link to a custodian
back gave that custodian the cell. The custodian still suspected its cell-mates on the root's side, and sealed without them at
once. Nothing waited, since a suspicion exists so that nothing has to.

On 13 real peers with twelve cuts (`checks/run --heals --seed 1`, at 23b84df), 13 of 1,728 answers lacked a site on the asker's own
side. Of the 1,342 answers to questions sent after a heal, 119 lacked some running site, the last of them sent 2.65 s after it.

## Options

Two were dropped unbuilt.

- **Look again before every seal.** A site that has lost power would then cost every query a dial's timeout, 1.3 s.
- **The root objects** when a seal calls a site unreachable that the root can hear. But a root of a large pact has a link to
  one site in thirty.

The rest treat the first site that is back as news. Each row adds to the one above, unless it says otherwise. All were in 5ad6732,
but for the last two. They ran in the simulator, with cuts of 2, 4, 7 and 12 s round 15 to 50% of the sites, and five questions a second.
The table counts the questions sent in the 9 s after a heal: those that lack a site on the asker's side, and those that lack any.

| | 13 sites, 3,600 questions | 60 sites, 1,080 | 300 sites, 180 |
| --- | --- | --- | --- |
| as it was | 36, 281 | 24, 97 | 9, 17 |
| dial all that seem cut off, at once | 12, 154 | 11, 39 | 4, 10 |
| have queries wait for those dials, if a quarter of the neighbours are among them | 8, 98 | 11, 30 | 1, 4 |
| tell those who are dialled to do the same | 4, 94 | 10, 23 | 2, 5 |
| tell the neighbours on this side too | 3, 83 | 9, 17 | 2, 6 |
| an eighth, rather than a quarter | 5, 51 | 6, 10 | 2, 3 |
| for 2 s, dial afresh before any new suspicion | 3, 48 | 7, 10 | 1, 2 |
| instead, dial afresh where TCP is backing off, if the site has been silent for 1 s | 6, 53 | 4, 9 | 0, 3 |
| **the same, however lately it was heard** | **1, 38** | **0, 2** | **0, 1** |

The last is `Healing`. The p99 wait of questions sent just after a heal went from 1.4, 2.2 and 1.9 s to 1.2, 1.3 and 2.2 s.
With 80 such questions, the figure at 300 sites is little more than the worst one.

**Why not always wait for the dials?** That did about as well here (3, 44 at 13 sites, against 3, 46). But under churn some site is
always coming back, and some cell-mate of it is always dead. Every query touches every cell, so by my arithmetic most queries of a
large pact would wait for a dead site. Churn alone silences about a twentieth of the neighbours, hence the eighth.

## Wrong guesses

- I expected to need a change at the root, and then decided that none was needed. The last section shows otherwise.
- I thought only of sites that were *suspected*. After a short cut, the harm came from links that nobody suspected yet: TCP was backing
  off on them, and the suspicion came after the heal.
- I then trusted a link on which frames had just come in. But each direction backs off by itself, so hearing a site says nothing
  of what gets out. Dropping that one condition removed most of what was left.

## On real peers, and what is left

The same check at 63fc6cb: **none** of 1,971 answers lacked a site on the asker's side. Of 1,531 questions sent after a heal, 11 lacked
a running site, the last of them sent 0.33 s after it.

A heal has to be noticed by someone before it can be spread. Until then a site that was cut off is left out, by name, just as during the cut.
The one simulated case shows that this can still strike the asker's side, in the first fraction of a second.

## A root that was itself cut off

`chaos churn` then failed on 790fa76, with 12 of 5,632 healthy sites left out. All were in four answers to questions that a site had taken
while it was cut off alone, and had answered just after. My trials had never cut off fewer than 15% of the sites, so I had missed it.

The simulator showed that the missing were always the root's own cell. The root had sealed that cell without them during the cut. After it, the
other cells' seals came in, and met the minimum, a moment before its own wider seal. The old rule, to wait for the rest after having had too few,
never began: some seal was always still awaited. **So a change at the root was needed after all.** It now waits up to 2 s when its own
seal names a site that it no longer suspects.

Under churn, that would make about one query in thirty wait for a cell-mate that has just restarted (by arithmetic). So the rule has to tell the two apart.
These are the simulated answers that lacked a site, of those asked at a peer that was cut off for 1 to 8 s:

| the root waits | 17 sites, 2,306 questions | 60 sites, otherwise idle, 550 questions |
| --- | --- | --- |
| never | 92 | 36 |
| for any site that is back | 0 | 0 |
| only if half of the cell is missing (9c0fc14) | 0 | 2 |
| unless the site has arrived in the last 20 s | not run | 6 |
| **unless it has arrived in the last 2 s** (c83d26b) | 0 | 0 |

A cut of one second costs the root only its nearest cell-mates, which is how `PartitionsTest` caught the third row. The mean wait rose by at most 20 ms.
The drill passes on c83d26b, with the same seed. A run on 9c0fc14 was spoilt by the way it was started: when its shell ended, a stalled peer was sent
a hang-up, and left.
