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

## What is left

A restart beside a mute member is slow: the test allows two minutes. Counting such a member as suspected
everywhere would be faster, but the overlay cannot tell it from a site with a long computation. I did not
try that. A mute root or custodian was not tested, and a convener that lies about the tally is believed.
