# Sites that can only dial out

## The problem

Hospitals and ISPs sit behind NAT and strict firewalls. Such a site dialled its neighbours and seemed well, and `muster status` told its
operator to open the port. But it could still own slots, which need links from every cell, and nobody outside its neighbours could reach it.

## The rule

1. A site finds out by itself that it cannot be dialled (`PortCheck`), and says so in a move record. Only its own key signs those.
2. Such a site owns no slot, and ranks last for every role.
3. It keeps links to its *relays*: the members of its cell that can be dialled, made up to four from the following cells.
   A peer with no link to it sends through one of them, and is dialled back if it can be.

Relayed frames already existed, for cut links. So the change is in `Cells`, `Relays` and `FailureDetector`, with one more drawback in
`Dht.penalty`. The dataflow, the replicas, the witnesses and the roll calls are unchanged.

## The options

Only the chosen one was built. The others were rejected by argument, and have no measurements.

| option | why not |
| --- | --- |
| A setting in the configuration | It is wrong from the day that someone changes the firewall. |
| Other members vote on who is unreachable | A few hostile members could take an honest one out of every role, and so get its roles. |
| Leave such sites out of the replicas and witnesses | Each change of the flag would move answers, the remaining sites would store twice as much, and small pacts would lose their quorum. A replica only has to be reached somehow. |
| Relays only in the site's own cell | With 60 sites in 8 cells and half of them firewalled, about one pact in six has a cell with no member that can be dialled. More have a cell that is one crash away from that. |
| Never let such a site aggregate | Such a cell would then be missing from every answer. The drill met this case. |
| Hole punching | It needs UDP or simultaneous TCP opens, and a strict firewall allows neither. |

## Details that matter

- **Only the hidden site can mend a link.** So it probes a relay that has been quiet for 2 s, and others never close a silent link to it.
- **It joins the overlay before its bootstrap is over.** Otherwise it is in its contacts' rosters but out of reach of their roll calls,
  and when a whole pact starts at once they could wait for each other.
- **Its automatic move raises the sequence by one.** An operator's move is numbered by the clock, so a new address always wins.
- **Silence is no evidence.** The site concludes that it is unreachable only when most of three helpers reply that they have dialled it.

## Measured

`muster simulate outbound-only` passed its first 12 seeds.

`muster chaos outbound --seconds 90 --analysts 4` runs 60 processes, with nftables dropping all connections to 30 of them, and churn of 20% a minute.
It ran on four cores of a shared machine, which is a fifth of the CPU that the target gives each site.

In the first run all 60 became ready, and just the 30 declared themselves. All 111 answers were exact. **Coverage failed**, with 14 holes in
6,006 healthy sites. Some were restarted sites, whose JVMs took up to 13.6 s of the 15 s allowed merely to listen. Two were in a cell whose
aggregator was itself outbound-only.

The wrong guess was that a relay's failure could not cost coverage, since aggregators have direct links. An aggregator of last resort has none,
and it took a silent relay for a silent site. Now a probe that is unanswered after half its timeout is repeated through three other relays.

The second run had 8 holes in 6,337, which is 99.87% and **still a failure**. Four came from a newcomer that was the only member of its cell
that could be dialled. A mate had no link to it for some seconds. The likely cause is that the mate did not know the newcomer's key, and so dropped its
relayed frames: a newcomer shows its admission in a handshake, and here there was none. Now a peer that is relayed a frame from a stranger compares
rosters with the relay.

The third run **failed too**, with 49 holes in 3,736. That cell had none. The pact was slower throughout, for a reason that was not found.

| run | answers | median wait | coverage of healthy sites |
| --- | --- | --- | --- |
| first | 111 | 3.1 s | 99.77% |
| with other relays tried | 117 | 2.9 s | 99.87% |
| and strangers asked about | 72 | 4.7 s | 98.7% |
| the second build with no firewall (`chaos churn --sites 60 --churn 20`) | 123 | 2.7 s | at least 99.9% |

Each is a single run. Every other check held in all four.

## Why the drill failed

We expected a flaw in the relays, and found none. With the pushed dataflow and no further change for such sites, we matched every hole to the log of faults.

| run | cores for each site | healthy sites left out |
| --- | --- | --- |
| the drill's churn in the simulator, 60 sites, 8 seeds | 1 | 0 of 80,915 |
| `chaos outbound`, 60 sites on 12 cores | 0.2 | 0 of 20,668 |
| `chaos outbound --sites 30 --churn 40`, on 4 cores | 0.13 | 0 of 6,263 |
| `chaos outbound --seconds 90 --analysts 4`, 60 sites on 4 cores, as above | 0.07 | **50 of 3,850** |

In the last run we traced 47 holes, and each was a process that had been started 15 to 32 s before. On a fifteenth of a core a peer needs about 20 s to listen and 25 s to be ready, and the drill allows 15 s.
A site with an open port was hit like the others. So the drill measures how fast a starved JVM starts, and it still fails on four cores. It passes with less than the third of a core that the target gives each site.

## Limits

- Relays can read what they pass on. That includes rows only when a contribution cannot go directly, as in a cell with an outbound-only aggregator.
- A connection from any one member makes a port count as open.
- A site's contacts must be members that can be dialled.
