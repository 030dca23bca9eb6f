# The optimising compiler, for the kernels alone

A peer with a recording now follows [a later design](cheap-starts.md).

## The problem

A peer with a third of a core ran only the quick compiler, C1, since C2 spent over a minute of CPU on the whole program. But C1 checks every index, uses no vectors, and calls a routine to count leading zeroes.

## The choice

`compilers.json` excludes everything from C2 but `engine/kernels` and `Arrays.fill`. The interpreter does the profiling, and C2's thresholds come before those of C1's profiling code. So a method goes straight to C2
or, once refused there, to plain C1. No method was compiled at the tiers between. The thresholds are low, about 50 calls, since code that runs once for each question otherwise stayed interpreted for minutes.
Digests, ciphers and signatures are native already, so the JDK's own are not included.

The largest site's own stage, on 255 everyday questions. Three JVMs ran at once on the same two cores, once:

| | ms a question | C1, s | C2, s | committed by the JVM |
| --- | --- | --- | --- | --- |
| C1 alone | 33.3 | 7.0 | | 799 MB |
| **C2 for the kernels, and low thresholds** | **25.6** | 7.0 | 1.1 | 820 MB |
| the same without uncommon traps, so that nothing is compiled twice | 27.6 | 7.1 | 0.9 | 820 MB |

Whole peers from a cold start: four full-size sites on three cores, at five questions a second. CPU ms for a site and an answer, one run each:

| | first 40 s | next 20 s | resident |
| --- | --- | --- | --- |
| C1 alone, with the start-up cache's recording compiled eagerly | 69 | 62 | 989 MB |
| **C2 for the kernels, and the recording not replayed** | **73** | **46** | 1,029 MB |
| the same, replaying a recording that leaves the kernels out | 73 | 49 | 1,031 MB |
| the same, from a recording of 45 questions at low thresholds | 512 | 214 | 1,028 MB |

So it saves a quarter, once compiling is over, and costs 40 MB. **It does nothing for the first 40 s.**

**The last line was my best guess, and a disaster**: 140 of 200 questions were missed. C1 never came to rest, and took 45 s of each peer. [Compiling ahead](compiling-ahead.md) found the cause, and has replaced the further rounds below.

## The rehearsal

In its first 40 s a peer of the third line spent 3.2 s in C1 and 1.1 in C2, of 14 s in all. In the next 20 s, C1 took 0.3. The other threads were about as dear in both. So the cold cost is nearly all compiling,
and can only be moved. A longer rehearsal before readiness would keep a restarted peer out of answers for longer. It therefore goes on, for up to twelve more rounds, only once the peer has started, and stops at the first real question.
The benchmark asks as soon as a pact is ready, so it leaves little such time, and **the gain is not measured**: a run with it took 61 and 43 ms, but had other changes too. The protocol, signing and TLS are not rehearsed.

## The Vector API

The prototype gained a fifth from it, and lost 25 times under C1. Kernels still run in the interpreter first, and under C1's profiling on a peer with a whole core. And a site's own stage is now about a quarter of its
cost, so a fifth of that would not repay a second copy of each loop. It was [tried later](fewer-instructions.md#the-vector-api).
