# A site with an older disk forgot a newcomer, and an answer over more than half did not name it

**Fixed.** Wrong answer. It came with [the restart of a bare majority](bare-majority-could-not-restart.md), and was found by two independent testers, of the promises and of the operator's guide.

**How it showed.** A site joined through six of eleven members while five were cut off. One of the six was restored from a backup, and reached only those five. It was ready, and an answer covered six of eleven without naming the newcomer.

**Cause.** A restarting site takes a tie among the others, since a record is also with the member that published it. But an admission is published by the newcomer, which the older roster does not count.

**Fix.** A newcomer waits for one holder more, so that every tie has one. The mark beside a site's key counts the sites that it has known, and a site whose disk has fewer takes no tie.
Nor does a site whose [anchor](older-disk-counted-without-its-batches.md) shows that its marks were lost or copied back.
A pact of three has only those two guards. There, a site that was set back to an image from before a join cannot be told from one that merely restarts. So one of three things must give: joining while one member is down,
restarting while one is down, or this. The contract demands the first two, and they are everyday events.

**Test.** `MembershipTest.aSiteWithAnOlderDiskIsNotReadyUntilItHasRelearned`, and `aNewcomerJoinsWhileSomeAreDown`. The first had missed the bug, since it took its backup as soon as the pact was ready.
It now takes it ten seconds later, and covers five sizes. It demanded a join through three of five, and now demands that either the join or the older disk waits. `RestoredMachineTest` fails without the anchor's part.

**Cost.** A newcomer cannot finish joining an odd number of members, five or more, while only a bare majority answers: it needs four of five, or seven of eleven. The same holds for a site that has lost its marks with its disk. Nothing changes for an even number. A site whose marks were lost or copied needs more than half of the others at its next start.
That narrows the promise that a site can join while more than half are up. An independent reader accepted the changed test as that cost, and not because its demand was wrong.

**What was left then.** In a pact of three, if a site joins while one member is cut off, and another member's whole machine is then set back to an image of its file system from before that, and reaches only the first, those two can answer without naming the newcomer.
So can a larger pact, if a bare majority expelled a silent site before the join, and the machine goes back to before both. It does not happen if the marks beside the site's key survive, are lost, or are copied back by a tool such as `cp` or `rsync -a`, nor if they are [rolled back without a reboot](sites-restored-together-were-counted.md).

**Why no wait closes that.** Take a pact of A, B and C. In one history all lose power, and B and C return. In the other only C loses power, A and B admit a site, B is set back to an image of the moment at which C stopped, and B and C reach only each other.
They have the same bytes in both, and in the first they must become ready. In the larger pact, both records are on only three of the five members that the older machine knows, so it and the other two are a tie that knows neither. Their disks are exactly those of three of five that restart after a loss of power, which must become ready.
`Membership.mayPublish` could let a bare majority expel only both silent sites at once. But the older machine would then answer together with those two, who have not heard of their expulsion, so that would cost something and close nothing.

**Attempt to break it**, by an independent tester, on c2c25f2e. On real peers a newcomer waited with three of five members, and joined with four. When one
silent member of five was expelled first, a whole machine that went back still forgot the newcomer; with its marks intact it did not.

**Another attempt**, by an independent tester, on 57565583. In a pact of three, a site whose files were all copied back to before a join did not answer with the
member that had missed it, even after both operators had accepted a loss. When its files were put back with rsync, which skips the unchanged anchor, it answered
without naming the newcomer. The [tripwire](sites-restored-together-were-counted.md) mends that.

**Verdict of an independent model reader.** The proof holds for the roll call, but overstates the harm. The image also needs more than half of its witnesses before it is counted, which in a pact of three is both.
So it is missing as `recovering`, and no answer covers more than half (`BecomingReadyTest.anImageThatForgotANewcomerIsNotCountedWithOneOfItsTwoWitnesses`).
By reasoning, a wrong answer also takes `muster site accept-loss`, or witnesses of which most are on its side of the cut. That is just how a bare majority restarts, so no peer can refuse it.

**The last fix** is [the rule for reboots](../a-reboot-may-be-an-image.md). An image has rebooted, and a rebooted site takes no tie. So a bare majority can restart its peers unaided, but not its machines.
`MembershipTest.anImageInAPactOfThreeOverlooksNoNewcomer`, `anImageFromBeforeAnExpulsionOverlooksNoNewcomer` and `RestoredMachineTest` demand that.
