# A restored copy that ran beside the real site took that site out of answers, and could give a wrong answer

**Partly fixed.** Wrong answer. It was found by an independent tester of the operator's tools.

**How it showed.** In a pact of three, one site's backup was restored on a second machine and started while the site ran on.

- The real site, whose disk was whole, reported that it had lost logs. Every answer left it out, also after the copy was stopped and the site restarted.
- The real site acknowledged a batch, and the next question, asked at the copy, got an answer that covered the site without that batch: 100 of 101 rows.
- While both ran, they took each other's links, and half to nearly all answers left the site out. That also happened when the old machine was started again after `muster site move`.

**Cause.** Nothing detected two peers with one key. `Recovery.compare` took any note of another run for a loss if it was beyond the batches at this run's start, even if this run had stored that very batch since.
And a peer that had passed its check answered without asking its witnesses again.

**Fix.** The site is the peer at its address in the roster. Every peer dials that address (`OwnAddress`), at its start and when the roster changes it, and every 5 s until it has reached itself. If another process proves the site's key there,
the peer cuts its links and exits with the reason. Two more changes cover the time until then, and sites that cannot be dialled. A note is compared with the batches that the disk has now, by their hash chain.
And a peer that was started from `muster restore` asks a quorum of its witnesses again before each of its contributions.
So does any peer that has not reached itself at the site's address, which covers a copy that cannot dial, however it was made.

A copy that does reach itself there, because the address leads to another machine in its own network, cannot tell that it is one. So every site would have to ask before every contribution, or hold a lease. The first adds eight calls to each site's part in each question.
The second makes every restart after a crash wait for the old lease, and stops the intake of a site that is cut off. Neither was built.

**Test.** `NettyTransportTest.aSecondPeerWithASitesKeyYieldsToTheOneAtItsAddress` and `nobodyWithoutItsKeyCanMakeAPeerYield`; `RecoveryTest.aRestoredCopyThatRunsTooDoesNotDiscreditTheRealSite` and
`aRestoredCopyIsNotCountedOnceTheRealSiteHasGotFurther`, whose peer is now told of its restore. `norIsACopyThatHasNotReachedItselfAtTheSitesAddress` fails without the last part of the fix.
`norIsACopyThatDoesNotKnowThatItIsOne` is expected to fail.

**Cost.** Reasoned: one more TLS handshake at each start, and a failed dial every 5 s at a site that cannot reach its own address. Until it is restarted, a restored peer waits one round trip to its witnesses in each question, or a second if they are away.
A site that cannot reach its own address, as behind NAT, always does, which adds eight calls to its part in each question.
The hello has a new field. Earlier releases turn such a dial away, so a copy does not notice a site that still runs one.

**Still open.** A second peer with a site's key stops only if it can reach the real one at the site's address. If it cannot, as when the site is behind NAT or runs a build up to f9e5d496, the two take each other's links, and answers often leave the site out.
Such a copy can also answer without the site's newest batches if it reaches none of the witnesses that noted them within a second, or if the site's address leads to the copy itself in its own network and it was not started straight from `muster restore`. So try a backup only on a machine that cannot reach the pact.

**Attempt to break it**, by an independent tester, on 57565583. A restored copy was started again and again beside the real site, exited each time, and cost
none of 332 answers. But the old machine of a site that had moved stored new lines of its firewall's log and sent a note of them before it yielded, and the real
site was then left out as recovering. That happened in four of six finished runs with new lines, and in none of three without.

**Another attempt**, by an independent tester of the witnesses. A copy by `cp -a` that could not dial the site ran beside it for 25 s while the real site took
batches; none of 32 answers was wrong, though 31 left the site out, and it was counted again once the copy was gone. Sites that could not dial themselves
answered in about 0.2 s with one of three paused.
