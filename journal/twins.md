# Two peers with one key

**The problem.** Old machines boot again, and backups are tried out. The second peer [took the site's links, answered without its batches](bugs/two-peers-with-one-key.md), and [left notes that the site took for a loss](bugs/old-machine-discredits-the-moved-site.md).

## The options

| option | why not |
| --- | --- |
| The peer at the roster's address is the site, and each peer dials that address. This is 3acf31bf | A copy that cannot dial the site runs on: 31 of 32 answers left the site out. A site behind NAT paid eight calls in each question, and 2 to 5 s at each start |
| The newest run wins | A restore drill would stop the real site |
| A lease from the witnesses | Each restart after a crash waits for the old lease, and a site that is cut off takes no logs |
| The second run to reach a member stops, on the first one's signature | Two members may have met the runs in opposite orders, and then both stop. One hostile member could stop the site with any copy that it reaches |
| The older run wins | A drill that began last week, and then gets a network, would stop a site that restarted yesterday. So would a suspended machine that wakes beside its replacement |
| **Members keep to the run that they have, and the runs settle which stops** | Chosen |

Only the first and the last were built. The others were rejected by reasoning.

## The design

Each start has a random number, which its hellos and relayed frames carry. A member that is linked with one run and meets another puts the second behind a `Fence`, and summons the first.

- After a kill there is no old link, and nothing happens.
- After a loss of power the rebooted machine resets the old connection. That takes one round trip, as does the new run's first frame, and the fence keeps any frame that is early.
- If the old machine is silent, the second run waits one second, and not at all if TCP has already repeated a segment twice. This is the one restart that got slower: the site is back before a neighbour has missed it, and nothing resets the old connection.
- If only its kernel replies, the first run is paused. It keeps the link until the failure detector drops it: after two minutes, or sooner if it has cause to dial afresh.
- If the run replies, each signs the other's challenge, with the number of neighbours that keep to it. [The later move wins, or else the run at the site's address, or else the original of a copy](bugs/old-machine-stopped-the-new-one.md). Then a run that is `recovering` yields to one that is intact. Otherwise the one with fewer stops, or the younger in a tie. A run yields only to a claim that beats all that it has lately signed, so both cannot stop.

The loser exits with code 4, and systemd does not restart it, or it would take the site's place at the next upgrade.

## What was measured

Three real processes on one busy machine, with cuts by `nft`. These are single runs, and not a benchmark.

| case | result |
| --- | --- |
| A copy starts beside the site | It stops 40 ms after it begins to listen. The next answer is complete |
| The site is paused for 14 s while a copy starts | The copy never gets ready, and stops when the site goes on. In one of two runs, one member let it in meanwhile |
| The site is cut off, a copy takes a batch, and the cut heals | The old peer stops, by 0 neighbours to 2. Each answer has that batch |
| The same, but the copy is killed first | The site is `recovering` from the first answer on |
| One of the two other members runs 3acf31bf | A new copy stops. A copy of 3acf31bf runs on and is not ready; four of four answers were complete |
| Ready after the API is up, three times each after a kill, a pause and a loss of power | 0.03 to 0.13 s, against 0.05 to 0.12 s at 3acf31bf |

A start makes one dial fewer than before, and sends no more frames.

## Wrong guesses

- We thought that the fence made it needless ever to ask the witnesses again. But in the first trial a peer came back from a short cut and won against the copy that had replaced it, and a copy may also be gone by then. Such a peer would have been counted without the copy's batches
  until its next note, up to a minute later. So a member now tells a run that returns after another, before any frame, and that run asks its witnesses before it contributes.
- We counted every link on which a frame had ever come. That includes links which the other end has given up, and is our explanation of that win. A new connection now voids the count.
- We let the neighbours alone decide. A stale copy then took over during a cut of five seconds, knew that it lacked a batch, and still stopped the whole site when that returned. Hence the rule for `recovering`. A run that is still checking its disk gains nothing by it, or the newest would win.
- Links are not the only way in. A copy that one member has let in could relay its notes through that member, so `Links` drops relayed frames of another run than the linked one.

## An attempt to break it

An independent tester stopped both peers by a move. The old one got SIGTERM with a question open, and so kept its links for four more seconds. The new one reached the members in that time,
lost by 0 neighbours to 2, and exited with the code after which nothing restarts it. The contest had made sure that only one yields, but not that the winner stays.
A peer that is leaving now signs no claim, so its successor waits at the fence. In the same trial the new peer was ready as soon as the old one had gone. `FenceTest.aRunThatIsLeavingDoesNotStopItsSuccessor` is that history.

These held, on real processes. In a pact of one that 3acf31bf had founded, the upgrade, `chown`, `chmod`, `cp -al`
and a restore of the latest backup raised no alarm. Older folders were noticed when put back by `cp -a`, `cp -rp`, `rsync -a`, `rsync -a --inplace` or `rsync -rt`, and so were those from before the upgrade.
