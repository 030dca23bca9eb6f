# The simulator: what it keeps real, and what it fakes

## The problem

At 3,000 sites every query runs through failures, and the wrong answers that matter need two or three
of them in the right order. Real processes give a few thousand queries an hour and cannot replay one.
The aim was a million queries under faults, and pacts of 10,000, on one machine. All times here are
from a shared machine, often with more runnable threads than cores.

## Rows: a checksum that is split like a secret

DuckDB cannot run 10,000 times in a process, so the engine is a model. It has to show in the final
rows that something was dropped, doubled, or mixed from two attempts.

| option | why not |
| --- | --- |
| Small real tables, and a reference | Two executions on one snapshot give the same rows, so mixing them is invisible, although SQL allows them to differ |
| Each batch lists its (site, snapshot, partition, execution) | Exact, and easy to read. But the last stage of one query at 10,000 sites would hold 1.3 million entries |
| **One sum, dealt into random shares by each execution** | Chosen. A batch is 72 bytes at any size |

The first two were reasoned about, not built. The price of a sum is that it says only "wrong", so a
count of contributions travels with it, and tells a doubled input from a mixed attempt.

## Bytes: ballast

With the first sizes, a query of the attack load moved 590 MB at 3,000 sites, and a surge has 200 in
flight. So a batch only says what it would weigh, and the simulated link finds that note in the frame.

That fools any code that looks at real sizes, and two places do. A custodian sends a small merge
with its seal, so merges are padded for real, up to 40 kB. The overlay sends small frames as urgent,
so the note also carries the order that the frame would have had.

## Links

The first model shared a line fairly between links, as TCP does. The real transport turned out to
serve all links in one order, oldest query first, so the model was changed to match (4c962e2).

## Speed

Events go in a wheel with a slot for each millisecond. No heap was built to compare: the profile
gives the queue 9%, and is otherwise flat. At 3,000 sites the largest item is hash lookups in the
protocol's own maps, presumably cache misses. A core delivers about 120,000 frames a second in small
pacts and 50,000 at 3,000 sites. I had expected several times that, and it is why the suite's
scenarios are small.

## Can the checkers fail?

Switches for bugs in production code are a hazard, and decorators at the seams cannot reach the
interesting bugs. Patch files rot unseen. So a test edits the sources by matching tokens, compiles
them into a second class loader, and runs the scenarios there.

Fourteen bugs are in the suite, and each was first caught within eight seeds. "No disjointness check"
needs a second edit that offers one seal twice, because cells cannot overlap by themselves.

A fifteenth, "newcomers that the root has not heard of are not named", was caught only by seed 380,
after 205 s, and was taken out of the suite for that (c3f916f). So a few hundred seeds say little about
rosters that disagree; the long sweep is needed for those.

## Where the checkers were wrong

- Seeds 49, 384 and 398 blamed the pact for calling a query unsigned. The asking site had been
  expelled while it waited, so the pact was right. That case is now allowed.
- Seeds 72, 292, 303 and 319 were refused "while all sites were healthy". Cuts between pairs counted
  as harmless, but these seeds cut some sites from nearly everyone. A site that is cut from a quarter
  of the others then counted as unhealthy; [a review](outside-check.md) made that half. Seed 292 also pointed at a real gap, which the mixed
  scenario then never hit again; see [what it found](simulator-findings.md).

## The first costs were guesses

I guessed 20 ms for the flagship's scan at the median site, and 6 bytes a row. The engine then
measured about 6 ms and 4 bytes; merging was twice as dear as I had guessed. With the guesses, the
steady load at 3,000 sites had a p99 of 15 s on a third of a core for each site, and 8.2 s on a whole
one. The largest sites on 20 Mbit/s links were the limit. Figures from before 94adf35 are on the
guesses.
