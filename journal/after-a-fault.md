# What the slowest questions in `wide` wait for

`wide`'s median is 1.5 s, and its p99 should be 3 s. Every slow question follows a fault, in which 50 sites come
or go at once. We ran smaller copies on a shared machine, with a patched build that logged each root's steps and
counted frames and dials by their cause, and with async-profiler in slices of 2 s.

## A stall took 3 to 5 s to notice

In 800 sites on 8 cores, six questions after a stall took 3.3 to 6.4 s, with three cores idle. Each waited for
a few custodians to call one stalled site silent, which should take 1.1 s.

A site is probed only when a call takes longer than its usual round trip, and only a probe measures that. So an
estimate that a busy moment had raised, such as the cold start, was never corrected. It delayed both the first
probe and the verdict. Now all that is above the path's own time fades with a half-life of 10 s (`RoundTrip`). In
the next run the same stall was noticed after 1.03 to 1.06 s, and the worst question took 3.7 s.

## Handshakes are most of a fault's CPU

A crash of 25 sites cost about 4 core-seconds, for some 800 handshakes by their heirs and 1,400 dials that were
refused. We had suspected the roll calls of restarting sites, and they did not show in the profile.

- A refused dial built a TLS engine first. Now that waits for the connection.
- After a join, both ends of each new pair dialled at once. Now each waits a random moment.
- A handshake that dragged was spread as a doubt to every neighbour. Now only a silent *link* is.
- An owner that has just come back gets no role for 15 s, if its heir is linked.

The last three went in together. At 1,500 sites on 12 cores the p99 was 4.60 s before and 4.47 s after, with
5 and 4 of 180 questions over 2.8 s. **That shows no gain.** Those runs ended before any restart could matter, so
the last change rests on reasoning alone.

At least a tenth of a handshake's cost, by the profile, is its post-quantum key exchange. We kept it. Resuming TLS
sessions would not help, since a restarted process has none and an heir meets strangers.

## A wrong turn

At 800 sites a join filled the machine for 10 s, and we chased that first. It belongs to that size: a cell of 25
has fewer fast members than there are tracks, so each newcomer takes one and moves others. With cells of 47, as
at 1,500 and 3,000 sites, the same join took 5 s and left some room.

## What was left

[bridges.md](bridges.md) goes on from here.

A heavy question whose custodian is lost during its round takes 3 to 4.7 s even on an idle machine: 0.6 s to the
first seals, up to 1 s to notice, 0.7 s to collect the cell again over a new link, 1.2 s for a round whose reducers
must dial the heir, and 0.3 s to store. Each fault catches one or two such questions, and a p99 of 3 s allows two in the
whole run. Standing links to heirs would save about a second, and [double the links](failover.md).

On cold peers, or any that are behind, reports of backlogs and probes are nine tenths of the frames: 55,000 a
second at 1,500 sites, where all else is 6,000. That is probably why a contended host hurts `wide` so much. It was not changed.

## At full size

Three whole runs each of 7fb57d9 and 6b36256 took turns on 32 cores, with 3,000 sites.

| | 7fb57d9 | 6b36256 |
| --- | --- | --- |
| ready, s (target 180) | 120, 103, 99 | 87, 93, 73 |
| steady p50, s | 3.22, 1.65, 1.67 | 1.58, 1.95, 1.53 |
| steady p99, s (target 3) | **16.3, 7.5, 7.5** | **4.6, 9.9, 4.1** |
| steady, over 3 s, of 240 | 131, 39, 32 | 21, 73, 19 |
| steady, missed | 1, 0, 0 | 0, 0, 0 |
| steady, healthy covered | 99.97%, 99.996%, 99.999% | 100%, 99.96%, 100% |
| steady, CPU for an answer, s | 11.4, 10.5, 11.0 | 10.5, 11.0, 10.0 |
| burst, answered of 200 | 200, **198**, 200 | 200, 200, 200 |
| burst p50, s | 44, 48, 35 | 33, 52, 31 |
| cold warm-up, missed of 40 | **17, 17**, 0 | 0, 0, 0 |
| rows checked | 109, 93, 90 | 109, 100, 106 |
| the cores' wait for their host, s | 933, 674, 236 | 146, 532, 29 |

The p99 was 16.3,
7.5 and 7.5 s before, and 4.6, 9.9 and 4.1 s after. The host was busier in the old runs, so the gain is likely but not
shown. Within each commit, the worst run was the one whose cores waited longest for the host.

One later run, at b7b337d, had a p50 of 1.53 s and a p99 of 4.90 s, and missed none. `laptop`'s steady p99 was 0.93 to 0.96 s at all
three commits.

That also bears on an old worry, that b3c404b had made `wide` worse. 7fb57d9 has that code, and its two better runs are near
ce9f37f's. Here are the earlier runs, all of 3,000 sites on 32 cores. Those of 40 s have 80 questions.

| commit | steady phase | p50 s | p99 s | missed | burst, answered of 200 | the cores' wait for the host, s |
| --- | --- | --- | --- | --- | --- | --- |
| 92522ce | 70 s | 8.8 | a miss | 2 | 175 | |
| 8db909d, three runs | 40 s | 13.3, 10.5, 7.9 | a miss each time | 15, 3, 3 | 0, 149, 17 | at most 215 |
| 78df630, in turn with those | 40 s | 1.69, 1.64, 1.70 | 10.2, 8.0, a miss | 0, 0, 1 | 200 each time | at most 215 |
| 3598f47 | 60 s | | 17.8 | | 193 | at most 215 |
| ce9f37f | 120 s | 1.66 | 6.3 | 0 | 200 | at most 215 |
| b3c404b | 120 s | 9.6 | a miss | 45 | 195 | 1,540 |
| b3c404b | 40 s | 2.0 | 8.4 | 0 | 198 | 745 |
