# Checking every step again

**The problem.** With [a sample](sampling-checks.md), one member [changed a large answer 15 times in 16](bugs/one-liar-changed-large-answers.md), on the default terms. A warning said so, but a wrong answer is a fault.

A model tester looked for a sound check that is cheaper than doing each step twice. An answer at 3,000 sites takes 62 s of processor and 380 MB. It counted what each design adds:

| design | CPU s | MB | verdict |
| --- | --- | --- | --- |
| **A second member does each step** | +5 | +290 | Chosen. It was built already, and saves the round trip of the draw |
| Aggregators pass on the sites' signed pieces | +32 | +390 | Reducers would check 384,000 signatures |
| A fingerprint of each seal | +3 | +430 | A holder that knows the key can cheat, and it cannot check `min`, `max` or a reducer |
| Check only the steps that mattered | +5 | +290 | Any step may have dropped the true leader |

## What it costs

`simulate hunt --sites 376 --seconds 21 --surge-seconds 25 --cost-factor 0.5`, on seeds 1 and 2. The first two columns are that tester's, at 4152a8b68. The last also lacks [gateways](gateway.md#deleted), and has [the asker's signature](signing-the-whole-answer.md).

| | a sample | every step | as it landed |
| --- | --- | --- | --- |
| steady: CPU ms for a site and answer | 12.2, 12.3 | 14.7, 15.3 | 15.0, 15.2 |
| steady: p50, s | 1.98, 1.83 | 1.75, 1.72 | 1.76, 1.74 |
| surge: answers a second, before the draining | 14.2, 15.2 | 11.0, 9.7 | 11.5, 10.9 |
| surge: missed, % | 0.5, 1.9 | 14, 18 | 12, 14 |

So a question takes nearly a quarter more processor, and a surge gives about a quarter fewer answers. **The simulated surge now misses one question in eight**, and its answers cover 98.9% and 99.6% of the healthy sites. A pact with time to spare answers a little sooner.
Real peers were not timed again. [Their earlier figures](sampling-checks.md#the-problem) are of the same size. We had expected the simulated tests of load to fail, and none did.

`"checks": "all"` stays for one purpose: it refuses to build on an answer that release 0.4.0 did not check whole. Without it such an answer can be read, and its warning is passed on.
