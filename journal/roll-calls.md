# Joining, and catching up after a start

## The problem

An answer that covers more than half of the pact must name every site that was ready before it was
asked. The root names whatever its covered sites know of. So a newcomer must be on a majority of disks
before it is ready, and a site that has lost a disk must not be covered until it has learned again.

A peer cannot tell an older disk from a good one. So *every* start must catch up. At 3,000 sites that
is about two starts a second, and now and then all 3,000 at once.

## One mechanism

The first plan had three parts: a push for new records, a majority write for joining, and a read from
cell-mates after a start. The last is unsafe: the site that lost its disk may be the only one in its
cell that had the record. It has to read from a majority too. Then joining, catching up and publishing
are the same thing, a roll call: everyone stores what it carries, and what everyone knows comes back.
Gossip is left with those who missed one, and can be slow.

## Who counts

"A majority of the union of what the acknowledgers know" is not enough. Founders A, B and C are
cut off from founder D. Newcomers X, Y and Z reach only D and one another: four of seven. A, B and C still make
three of the four that they know of, and answer without naming X.

So a site that has not finished joining has no vote. But if it counted against, one founder could never
admit two sites at once. It counts on neither side, which is safe, since it has stored the record and
cannot be covered until it is ready itself. The rule is: **among the other members, more established
ones answered than stayed silent**.

The same rule serves after a start. Of n members, more than n/2 stored a record. A site that has lost
it hears more than (n − 1)/2 others, and one of those must have it. The price: in a pact of three, a
site that restarts needs both of the others. A plain majority that includes the site itself would be
kinder, and wrong after a restored backup.

Two disks lost among the barest majority, before gossip has spread the record, would still lose it. We
accept that, and `docs/operating.md` says so.

## Three ways to hold it

`RollCallCosts`, in the simulator: 1,000 sites, round trips of 30 to 250 ms, one seed. The figures
include the overlay's own traffic. The first two are in commit 279c568.

| | all start within 10 s | ready after the last start | one start under churn | its median and worst wait |
| --- | --- | --- | --- | --- |
| the site calls every member | 5.95 M frames, 602 MB | 0.75 s | 1,234 kB | 1.5 s, 1.5 s |
| through a delegate in each cell | 2.55 M frames, 286 MB | 1.2 s | 433 kB | 1.0 s, 1.6 s |
| **the same, one round for all who wait** | 0.35 M frames, 36 MB | 1.85 s | 469 kB | 1.1 s, 1.9 s |

Calling everyone was not even quicker under churn, since it waits out its patience for the dead, whom
delegates know already. It also links every pair, which 3,000 real peers cannot afford. Sharing rounds
costs a little time, because a latecomer must wait for a round that began after it asked, and saves
seven eighths of a mass start. At 3,000 sites and 5% churn a minute, a start takes 1.2 s at the median
and 2.5 s at worst, and costs the pact 1.3 MB.

## Not waiting for the slowest cell

Among 3,000 real sites under load, a restart was ready 8.5 s after it had begun to listen. Such sites were four fifths of the healthy ones that answers lacked.
A coordinator waited up to 5 s for its last cells, with a majority long in hand. In a pact of over 64, a round that carries no records now ends once two thirds of the members and of the cells have replied.
A round with records still waits, since it is also how they spread.

In `RollCallCosts churn 1500`, which has no load and no pauses, the median fell from 2.1 to 1.8 s, and the worst from 4.9 to 4.0 s. That is one seed. The gain under load was not measured, nor how the 8.5 s divide.
Delegates still finish their rounds and rest as before. Ending those early too would hold a round for every start, at 94 frames for each delegate (reasoned).

## What went wrong

**A slow start dialled the whole pact.** On real processes, 3,000 peers took minutes to come up, and we
asked what roll calls do meanwhile. An early peer is alone in its cell, so it convenes, and tries one
dead delegate after another. A convener now first looks at its own cell, a fair sample, and holds a
round only every 30 s while two thirds of that are down. With 3,000 simulated starts spread over two
minutes, events fell from 33 M to 21 M, and the most sites that one peer heard from fell from 1,107 to
383. The last site was ready as soon as before.

**A digest was believed after its owner had lost it.** A peer that had reconciled with a site noted the
digest that the site had announced as "included in mine", and ignored it from then on. If the site lost
its disk between the two, the peer learned nothing, and stayed behind for as long as the pact was quiet.
No random test hit that window; it was found by reading, and then shown by
`aSourceThatLosesItsDiskWhileBeingAskedMisleadsNobody`. Both replies now say whether their sender still
has the roster that is wanted.

**A sole founder with an empty disk took itself for the pact.** The argument above needs another
member to ask, and its charter names none. The random test began at two founders, so this too was found
by reading. Nothing on the disk can tell a first start from a lost disk, so there is no full cure. Such
a site now waits five seconds, in which its neighbours dial it, and the guide advises three founders.

**A resignation cannot be acknowledged**, because whoever stores it closes the link. The site hands it
to another member, who replies first and publishes half a second later.

## Can the tests fail?

Four bugs were planted by hand, one at a time, and `MembershipTest` caught each: newcomers with votes,
a tie that wins, an acknowledgement before the disk, and counting a member without learning what it
knows.
