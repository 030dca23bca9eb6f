# Links between peers

A peer of a large pact has about a hundred links, and a machine may start thousands of peers at
once. Links must be cheap to make, cheap when idle, and must not let a probe wait behind rows. All
figures are from a shared machine with a load of 50 to 150 on 32 cores, so only those measured side
by side should be compared.

## Which key goes into TLS

Sites sign with Ed25519. An earlier probe had found that Netty's BoringSSL cannot shake hands with
such a key. That left the JDK's TLS with the site's key, or BoringSSL with some other key.

We chose a third way, known from libp2p. Each process makes a throwaway P-256 key. Inside TLS, the
hello carries the site's signature over that key's certificate. TLS and the roster are then
independent, either provider works, and the JDK's remains as the fallback on other platforms.

`LinkCosts` measures a fresh process, with both ends of each link in it. CPU in ms, two runs each:

| TLS, compiler | a link (first 105) | a small frame | a megabyte |
| --- | --- | --- | --- |
| BoringSSL, C1 only | 9.5, 10.4 | 0.06, 0.06 | 3.1, 3.1 |
| JDK, C1 only | 26.3, 27.5 | 0.10, 0.08 | 74.9, 77.5 |
| BoringSSL, tiered | 12.6, 12.9 | 0.24, 0.21 | 18.0, 17.8 |
| JDK, tiered | 42.6, 41.3 | 0.47, 0.56 | 38.6, 31.7 |

The probe's warm figures (1.6 against 2.2 ms a link) had made the choice look minor. A peer is never
warm when it makes its links. The price of the hello is a third round trip before the first frame.

## Urgent frames

Frames travel in chunks of one TLS record. A frame is only interrupted by a more urgent one, so the
unfinished frames form a stack and chunks need no stream numbers. This is why HTTP/2 was not needed.
The order only means something while the bytes are still ours, so Netty holds at most 48 kB a link
and the kernel 32 kB unsent, and the whole uplink can be paced at the site's declared speed.

Chunks of 64 kB were considered for speed and not built. A thin downlink shared by 47 senders gives
each 53 kB/s, so a chunk, which is also the sign of life, would come only every 1.2 s.

## Two dials at once

Closing the losing connection would lose the frames already in it. Instead each end writes to one
connection and *retires* the others, and a connection closes when both have retired it. Nothing
depends on the two ends agreeing. Idle links close the same way.

The first version counted the other end's retirement as use. One end then gave up waiting a whole
idle period later, and the other reported a break. The test of idle links caught it.

## Handshakes with a busy peer

The overlay drops and redials a silent link every 6 s, to see a healed cut sooner. When 3,000 peers
were started on one machine, some processes ran out of descriptors. Reading the two rules together
gave one likely cause: a peer that needs more than 6 s to reach a handshake only ever works on
abandoned ones. A dial that the other kernel has taken now outlives `disconnect`
(`d036c12`). A test shows that no second socket is opened; the effect at 3,000 was not measured apart.

## What the loop spends

A rehearsal showed 6 ms on the loop for each site and query. We guessed copies and per-chunk timers,
and hoped for 1 ms. async-profiler, on ten full-size peers at 7 queries a second, C1 only:

| share | where |
| --- | --- |
| 25% | SHA-256 of contributions. The JDK's is quick only under C2 (1.5% there) |
| 16% | sockets and epoll |
| 11% | TLS |
| 9% | Protocol Buffers, mostly parsing the plan |
| 11% | dataflow, overlay and answers |
| 6% | Ed25519 |
| 6% | cutting, pacing and joining chunks |
| 3% | emulation |
| 2% | policy and audit |

The guess was wrong: apart from the hash, the profile is flat. A frame that costs 0.06 ms in a tight
loop costs several times that when it wakes a thread with cold caches, and there are 15 to 35
wakings for each site and query. In so small a pact each peer is also often root and keeper.

`9ded09c` hashes and encrypts with the native provider, reads 64 kB at a time, turns off Netty's leak
sampling, and lets a paced burst run 15 ms ahead instead of waking for each chunk. Two pacts of
eight, old and new, ran at the same moment; one run each:

| loop CPU for each site and query | before | after |
| --- | --- | --- |
| C1 only | 9.2 ms | 7.3 ms |
| C2 with raised thresholds | 9.1 ms | 7.3 ms |

So 1 ms was missed by far. What is left is the number of frames, not their cost.

## An idle peer

One peer with a process of its own, added to an empty pact of 1,000 (`muster cluster up --sites 1000
--per-process 50 --empty`, then `cluster add`), measured once for 40 s, from 27 s after it was ready:

| links | CPU | frames | bytes, before TLS and TCP | memory |
| --- | --- | --- | --- | --- |
| 96 | 0.64% of a core | 5 a second each way | 120 a second | 197 MB resident, 117 MB proportional |

At about 150 bytes of headers and acknowledgement for each frame, that is under 2 kB/s. The target is
1%, 10 kB/s and 250 MB in a pact of 3,000. This was not measured at 3,000, nor with logs coming in.

## Emulation

The kernel had no netem, so the receiver holds chunks back itself: first for their turn on a thin
downlink, then for the distance. It stops reading its socket meanwhile, so the sender feels the thin
link. A dial pays three round trips. Loss and slow start are not emulated, so bulk transfers over
long, idle links look better here than they would be.
