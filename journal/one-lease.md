# One lease, and liveness at a constant rate

## The problem

Every open call was probed until it ended, and every block was acknowledged. Over half of a flagship's frames at 3,000 sites said only that somebody was still there, or had got something.
A frame costs 0.2 to 0.5 ms, and the number of probes grew with the wait. So a late pact made itself later. `Tempo` and the rules for [starved peers](starved-together.md) damped that, and each had a loop of its own.

## The design

| part | rule |
| --- | --- |
| lease | A query's calls last 20 s, and others 12 s. A call is renewed only 6 s before that |
| `Watch` | A probe is wanted only on a link that calls wait on, and that has fallen silent. Each kind of call has one allowance for all of a peer's links, and the link that has been silent for longest goes first |
| loss | TCP loses frames only when a connection changes or a queue is full. The transport reports both, and one probe then finds what is missing. A call that is put off is told so |
| posts | A block of one chunk gets no reply. TCP's acknowledgement counts as delivery, and the block is sent again if a probe finds it unknown |
| retries | 32 at once, and then 2 a second, for all of a peer's suspects. A stalled site gets one in 20 s unless a call waits for it |
| starvation | A peer says it once, and then marks its frames. Its own lateness stretches its own timeouts |
| idle links | Three probes in 20 s. The kernel's keep-alive holds the rest open |
