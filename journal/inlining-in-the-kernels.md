# Inlining in a real peer's kernels

## The problem

Merging and reducing were a quarter of all CPU in a surge of 48 real sites, and their profile was as flat as [before](a-cheaper-shuffle.md). But it was not the benchmark's profile.
`Dealing.partition`, which is one multiplication for each row, took two thirds as long as a pass of the radix sort. In `ReducerBenchmark` it hardly showed.

No benchmark of the engine ran as a peer does. A peer with under a core [follows a recording](cheap-starts.md), and compiles its kernels from the profiles in its startup cache. The benchmarks have no cache.
Under a peer's own cache, script and options, the same passes took 1.3 times as long as under the JVM's usual compilers. Hashing took 15 times as long, and reading fixed widths 2.7 times.

## The cause

`-XX:+LogCompilation` showed `count='-1'` at every call within a kernel, and then `low call site frequency` or `too big`. So each row paid a call for `peek`, `put`, `mix` or `isZero`, and no such loop was unrolled or given vector instructions.

The recording optimises kernels at a fiftieth of the usual thresholds, so that a short rehearsal reaches them all. Their profiles then have about 800 turns of a loop.
HotSpot trusts a profile from a fifth of the usual thresholds on, which is 8,000 turns. In the recording that limit was scaled too. In a peer it is not, so each of those profiles counted as no profile at all.

## The options

Times are the engine's thread CPU for a third of the wide passes of a `RecordedCell`, dealt as for 64 cells. The machine's speed varied by half from minute to minute.
So the figures in the last column are of pairs that shared one core, and the others only compare a kernel with the radix pass of the same run.

| | reading fixed widths, against a radix pass | hashing | all, against its partner |
| --- | --- | --- | --- |
| as it was | 0.76 | 0.71 | |
| **`ProfileMaturityPercentage=1`** | 0.40 | 0.08 | **21% less** than as it was |
| the same with 0 | 0.32 | 0.05 | |
| a directive that names the helpers | 0.37 | 0.05 | |
| `MinInlineFrequencyRatio=0` and `MaxInlineSize=60` | 0.66 | 0.61 | |
| 1, and a directive for five helpers that are still too big | | | 2% less than 1 alone |
| no cache, and the usual compilers, once warm | 0.32 | 0.05 | 4 to 25% more than 1 |

The option was chosen since it names no method. With 1, a profile that is nearly empty still counts as none.
A recording with larger thresholds was not tried: a kernel that it did not optimise would stay with the quick compiler for good.

**A site's own stage gains too.** `SiteBenchmark` for the largest site, under the same cache, took 11.5 and 11.0 ms a question, against 13.2 and 13.2.

Two real pacts of six sites ran side by side on four crowded cores, at four questions a second, and differed only in this option. In the steady phase an answer cost the mean site 69.5 ms, against 77.3.
In the first 20 s both took 85. That is one run, and none of 33 answers that were checked was wrong.

## What it costs

A trusted profile lets the compiler leave out the branches that the rehearsal never took, and taking one then has the method compiled again. In these runs that happened 145 times, against 132. The optimising compiler took 16.5 s, against 17.0.
Kernels with a call that was not inlined for want of a count fell from 96 to 2.

## Wrong guesses

Before I looked at the compiler's log I blamed the loops themselves, and tuned them under the usual compilers, with all builds in one JVM. Each figure is for a merge, and two copies of one build agreed within 1%.

| tried | result |
| --- | --- |
| Hashing, partitioning and counting in one loop | 4% slower. Three loops of vector instructions beat one without |
| Picking four rows at a time | 5% slower |
| Dealing a whole range, which the writers then copy | 7% slower |
| No unfinished pages, so one short page for each range and bucket | 8% slower, and 2% more bytes |
| Ranking up to 16,384 or 65,536 texts, in place of 4,096 | No gain on the two shapes with thousands of rules. Their cost is each page's own dictionary |
| Reading a batch where it lies | 1.4% quicker, and reducing 2.8%, with 64 MB of garbage for 74. Kept, though it had [gained nothing once](a-cheaper-shuffle.md#fewer-passes-over-the-rows) |
