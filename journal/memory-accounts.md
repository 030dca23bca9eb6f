# One tree of accounts for a peer's memory

**Problem.** Nine places asked for the heap's size and took a part of it, and others had fixed limits. With each budget's extra half for small requests, they came to about four times a heap of 682 MB.
No operator could see what was held, and a peer with less than 1g [could pass its memory](bugs/small-peer-passes-its-memory.md).

## Options

| option | numbers | verdict |
| --- | --- | --- |
| Fixed shares that add up | Every limit falls to about a quarter. The largest site's copy of its logs takes 101 MB, and would get 55. One answer of 48 MB fits in no share of a 434 MB heap | No. Most uses are idle most of the time |
| One pool, first come first served | Nothing is idle | A flood's operators could leave planning and clients nothing |
| **A small share for each use, and one pool to borrow from** | 30% in shares, 55% in the pool, 15% uncounted | Chosen. Each account keeps its old limit, so nothing changes until the heap is nearly full |

These percentages are reasoned, not tuned: the kept rows and the operators can both reach their limits at once, as they do at a flooded site.

The accounts are atomic counters without a lock, because workers run at a low priority and must not hold up the loop. Nothing waits for the pool itself. A `MemoryBudget` waits only while it holds something, so its own release wakes it.

Some bytes are counted but never refused by the pool. A frame that is refused breaks its link. And a copy of the logs that dropped rows for a passing need would send questions to the disk for minutes, which we saw in
`TableCopy` just before trying it. So the pool can be overdrawn, by those accounts' own limits at most, and the others then keep to their shares. The sum is therefore no proof against running out of heap.
Ingest, relayed frames, files that a replica is reading and the runs that are being packed have fixed limits, and lie in the uncounted part.

## Small peers

| option | verdict |
| --- | --- |
| Refuse to start with less than 1g | It closes the bug in one line, and keeps the limits equal across a pact. But sites that run well with 700m would stay down |
| **Shrink the heap and the jobs until the sum fits, and the limits with them** | Chosen. At 700m the heap falls from 350 to 196 MB, and the jobs from 160 to 72. Below 680m too little is left |

A peer with 680m peaked at 441 MB in `SmallPeerIT`, in one run. That is far below its limit, since the JVM's 366 MB are what a peer that had long been at work was once seen to hold.
Four full-size sites with the heap of 700m took the hunt at three questions a second for 90 s, without a flood. None of the 270 questions was missed, the 86 that were checked were right,
and no peer passed 496 MB. A flood at such a peer was not tried.

## Did the tree take room from operators?

The corner missed more questions after this change, with 133 fallbacks for `heap_full`, and we suspected the pool. **It was not the cause.** Operators have the same limit as in 3acf31bf, 186 MB of a peer's heap of 697.
That build did not count its fallbacks, but `bench/site flooded` shows that it had them: 600 questions took 155 ms each, 22.9 of them in DuckDB, against 152 and 22.7 with the tree, and all 831 passes sent equal rows.
The 28 fallbacks there were of one job alone, which held a million groups several times over. Kept rows had 126 MB, so other uses would have had to borrow another 180 MB before operators lost any.

They could lose it once the copy of the logs is at its limit, as in a flood of over an hour: the copy and the caches then borrow all but 141 MB, operators need 144, and every byte in transit came out of that.
So what can as well be dropped or spilled (caches, kept contributions, rows in transit) now takes only the *spare* room, which leaves out what operators have yet to borrow.
A share of 27% for operators would do the same, but it would be idle when a long statement or a large answer needs it.

This also narrows the overdraft. Those holders together borrow at most 34% of the heap, and a copy that grows afterwards 32% at most, which can pass the pool only until they expire or are sent. Frames could still overdraw it.

## Closing the overdraft

After one peer of 3,000 ran out of heap, [the copy and the frames were made to ask too](bugs/heap-that-was-not-granted.md). Our reasons against that had confused growing with holding.

| option | verdict |
| --- | --- |
| A copy drops rows when the pool is empty | No, as before: a need of one second would cost minutes on the disk |
| **A copy stops growing, and keeps what it has** | Chosen. The question reads the store, and the next asks again |
| Every frame waits for the pool | No. A peer whose probes are dropped looks dead |
| **Only urgent frames and the first 8 MB that arrive do not wait** | Chosen. Links keep their share, which is 20 MB of a heap of 682 |
| Stop reading a link in place of breaking it | Not built. Urgent frames on that link would wait too |
