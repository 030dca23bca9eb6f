# A restored copy that ran beside the real site took that site out of answers, and could give a wrong answer

**Fixed.** Wrong answer. It was found by an independent tester of the operator's tools.

**How it showed.** In a pact of three, one site's backup was restored on a second machine and started while the site ran on.

- The real site, whose disk was whole, reported that it had lost logs. Every answer left it out, also after the copy was stopped and the site restarted.
- The real site acknowledged a batch, and the next question, asked at the copy, got an answer that covered the site without that batch: 100 of 101 rows.
- While both ran, they took each other's links, and half to nearly all answers left the site out. That also happened when the old machine was started again after `muster site move`.

**Cause.** Nothing detected two peers with one key. `Recovery.compare` took any note of another run for a loss if it was beyond the batches at this run's start, even if this run had stored that very batch since.
And a peer that had passed its check answered without asking its witnesses again.

**First fix**, since removed. The site is the peer at its address in the roster. Every peer dials that address (`OwnAddress`), at its start and when the roster changes it, and every 5 s until it has reached itself. If another process proves the site's key there,
the peer cuts its links and exits with the reason. Two more changes cover the time until then, and sites that cannot be dialled. A note is compared with the batches that the disk has now, by their hash chain.
And a peer that was started from `muster restore` asks a quorum of its witnesses again before each of its contributions.
So does any peer that has not reached itself at the site's address, which covers a copy that cannot dial, however it was made.

A copy that does reach itself there, because the address leads to another machine in its own network, cannot tell that it is one. So every site would have to ask before every contribution, or hold a lease. The first adds eight calls to each site's part in each question.
The second makes every restart after a crash wait for the old lease, and stops the intake of a site that is cut off. Neither was built.

**Fix.** That failed wherever the copy could not dial the real site, as behind NAT. Now [the members fence a second peer](../twins.md), and take neither a link nor a relayed frame from it. A peer that returns after a twin had its place asks its witnesses before it contributes.

**Test.** `FenceTest` has real transports, and `TwinPeersIT.aCopyThatLacksABatchStopsAndCostsNoAnswer` real processes. Also `RelayedTwinTest` and `RecoveryTest.aPeerThatWasDisplacedIsNotCountedBehindItsTwin`.
`TwoMachinesTest` runs every order of copy, move, start and stop.

**What was left then.** Two peers with one key are told apart only once a member reaches both. Until then each acts as the site, takes batches, and can be counted without the other's by the members on its side. Members that run 3acf31bf fence nobody.
So a machine that holds the site's latest move stands in while the site is down. If it takes a batch, the site is then `recovering`. Running `muster site move` on the new machine, after the copy, prevents that.
Without it, an old machine that cannot dial the new one at the site's address also stops it, since those are just the steps of a restore drill.
[Between releases](twin-of-0-2-0-stopped-the-site.md), the neighbours still decide in two cases: a stand-in of 0.2.0 has every noted batch, and the member that reaches both runs 0.2.0 too; or the site runs 0.2.0, and its upgraded stand-in cannot dial it.
They also decide if the upgraded site has itself been restored since its last move, or cannot dial itself. In each, the peer of 0.2.0 says just what it would if it were the other machine.
By reading, an upgraded copy that 0.2.0 has started before stops a site of 0.2.0 if the site's address leads the copy to itself.

**Rejected for the stand-in**, by reasoning. A copy that members can dial could sign a move by itself. But a second restore from the same backup would then lack that move, and exit.
Or a copy that cannot be dialled could wait for `muster site move`. But a site behind NAT is restored without one today, and would stay down.

**The two histories.** In one, a site is cut off. In the other it is cut off too, and a copy starts on the far side. The peer hears the same in both, and in the first it must go on taking logs. The far side hears what it would if the site had moved.

**Attempt to break the first fix**, by an independent tester, on 57565583. A restored copy was started again and again beside the real site, exited each time, and cost
none of 332 answers. But the old machine of a site that had moved stored new lines of its firewall's log and sent a note of them before it yielded, and the real
site was then left out as recovering. That happened in four of six finished runs with new lines, and in none of three without.

**Another attempt**, by an independent tester of the witnesses. A copy by `cp -a` that could not dial the site ran beside it for 25 s while the real site took
batches; none of 32 answers was wrong, though 31 left the site out, and it was counted again once the copy was gone. Sites that could not dial themselves
answered in about 0.2 s with one of three paused.

**Verdict of an independent model reader.** The two histories hold, so no rule keeps a copy from taking batches before it hears a member. One more rule was weighed, and not built: a copy could exit where `PortCheck` would declare it outbound-only.
That check takes six seconds, in which the copy has already read its sources, and it would stop a site that is restored behind a new firewall. Withholding the copy's notes would only hide the loss of its batches.

**Unexplained.** In one earlier trial a twin had not exited after 40 s. No log of it was found. In 15 contests of real peers on busy cores, one exited within 14 s of the later start 14 times, and once after 27 s.
By reading, a twin stays while the other is paused or leaving, or while each claim takes over five seconds to arrive. It is fenced meanwhile.

**The last fix** is [the rule for reboots](../a-reboot-may-be-an-image.md). A copy on a machine with another ID does not start without `muster site move`, so two machines never run under one move (`HomeMachineTest`, `RebootsIT`).
A clone with the same ID is a rebooted site, and has that gap. The cases between releases went with the links to 0.2.0.
