# A member that is linked, and says nothing

A call has no timeout. It ends when its callee replies or is suspected, and a site is suspected only
when it stops answering probes. A site that answers probes and serves no call falls between the two.

## How it came out

`HostileMemberIT` restarts a peer while an insider holds another site's key. The restart hung, and the
test was changed: four sites instead of three, and the insider offline during the restart. A review of
changed tests asked why it had hung.

Four sites is right. A restarting site needs most of the others, and in a pact of three that is both.
Taking the insider offline hid a bug: **one mute member could keep a restarted site from ever becoming
ready.** `MuteMemberTest` makes each site of a simulated pact mute in turn, and restarts each other one.
It failed on the first pair at 4, 7 and 12 sites, and went on failing until all three of these were mended.

| who waited | for how long | now |
| --- | --- | --- |
| Repair, for an offer. Each turn also added one more open call | For ever | One turn; two minutes for a copy |
| The inquiry of witnesses | For ever | 20 s after the first reply. A later reply is still heard |
| A roll call in a small cell, where one member is more than a fifth | 45 s, by when the convener had given up on the whole cell | 10 s, if half have replied |
| A roll call whose convener or delegate is mute | 45 s, and then it chose the same site | One that runs over is passed over for ten minutes |

The insider stays online in `HostileMemberIT` again.

## A mute root or custodian

`MuteMemberTest` later asked questions too, with each of 12 sites in turn serving no call, or having an
engine that takes work and finishes none. Nothing in the protocol would have replaced such a root or custodian.

| who | how it shows | now |
| --- | --- | --- |
| A mute root | A working root asks the asking peer, its cell-mate, for a contribution | With no such request in a third of the time (since a sixth), the next root is tried |
| A mute custodian, or one whose engine hangs | Its cell alone has no seal, halfway to the ceiling | It gets an understudy. If more than a sixteenth of the cells lag, the pact is only busy, and none does |
| A root whose engine hangs | It gave a 429, going by its own backlog | It hands the query back |

A second root after a fixed time would have been simpler, but would double the work of a slow pact.

## Not waiting for it

After all that, every answer still took 15 s of a 20 s deadline while a member was mute. A custodian cannot tell that site
from a large one at work. But it can remember. `Stragglers` counts a miss when a site lets the ceiling pass, has replied to no
other query meanwhile, and the rest of its cell was done in a third of the time. After two misses the site gets only the
short grace of a site that is warming up. Three things keep an honest, slow site in the answers:

- In a surge the others are slow too, so no miss is counted.
- A question with a clearly longer deadline than those it missed waits for it in full.
- Queries that go on without it cancel their requests, so it could never reply. The custodian therefore keeps one more request
  open for its whole time, and any reply clears the record. Letting the record expire would be simpler, but each expiry would
  cost a question 15 s, at each of the cell's 32 custodians.

Waits in `MuteMemberTest`: 20 simulated sites, of which the mute one owns tracks in its cell.

| the mute site is | before | with `Stragglers` | and then |
| --- | --- | --- | --- |
| only a member | 15 s | 0.8-1.4 s, after two questions of 15 s | the same |
| the custodian | 15 s | 8.2-8.6 s | 3.4-3.8 s: the understudy comes at three times what the other cells took, or 2.5 s |
| the root | 15 s | 7.5 s | 4.2 s: the next root is tried after a sixth of the time |

Roots keep no record of mute custodians. At 3,000 sites a root meets the same one about every five minutes, too seldom to learn.
A custodian that has promised a seal is at work on many rows, and still gets its understudy only halfway to the ceiling.

## A custodian that seals and then hangs

The root had no way to tell whom a round was waiting for. Partition 0 has, since it runs every stage. If the cells sealed
promptly and the round has run for three tenths of the deadline, the root asks it. If just one custodian owes a slice of the earliest
stage, that one is replaced; if none does, partition 0's own is. The old round runs on, and may still win. A round may be merely
heavy, so this is done once for a query, and not in a busy pact. `LostCustodianTest` hangs an engine after its seal, after its
first slice, and at the root. All three questions were refused, and now cover every site.

At first the root asked after a fifth of the deadline. In the surge of `simulate attack --sites 300` it then blamed healthy
reducers 7, 26 and 4 times on three of six seeds. At three tenths it blames none on those seeds. Much later, and the hung site's
own contribution, which is kept for 8 s, would be gone.

## What is left

Each custodian learns for itself, so the first questions on each track still take 15 s. A mute site that is alone in its cell
holds every answer until the root's ceiling. A second hung reducer in one query is not replaced. All this has run only in the
simulator: stopping a real process does not make it mute, but silent.

A restart beside a mute member is slow: the test allows two minutes. Counting such a member as suspected
everywhere would be faster, but the overlay cannot tell it from a site with a long computation. I did not
try that. A convener that lies about the tally is believed.
