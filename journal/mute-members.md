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
| A mute root | A working root asks the asking peer, its cell-mate, for a contribution | With no such request in a third of the time, the next root is tried |
| A mute custodian, or one whose engine hangs | Its cell alone has no seal, halfway to the ceiling | It gets an understudy. If more than a sixteenth of the cells lag, the pact is only busy, and none does |
| A root whose engine hangs | It gave a 429, going by its own backlog | It hands the query back |

A second root after a fixed time would have been simpler, but would double the work of a slow pact.

## What is left

**While a member is mute, every answer takes 15 s of a 20 s deadline.** It covers all the others. A custodian
cannot tell that site from a large one at work, and waits for it until the ceiling. Not waiting for a site
that has missed ceilings before would also leave out an honest site that is slow at one heavy question,
so that was not built. The manifest names the site as `late`, and the remedy is to mend or expel it. A
custodian that seals and then does not reduce is not replaced either.

A restart beside a mute member is slow: the test allows two minutes. Counting such a member as suspected
everywhere would be faster, but the overlay cannot tell it from a site with a long computation. I did not
try that. A convener that lies about the tally is believed.
