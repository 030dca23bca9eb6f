# Rehearsing the surge on 188 sites

## The problem

The dataflow, the engine, the admission rule and the JVM's options had each been changed, and measured alone on one shared machine. None had met a surge on real machines.
So we ran `attack` on 188 full-size sites, in four cells of 47, on eight machines of eight cores. That is a third of a core for each site, and the machines' network used the same cores.
Each line is one run, so a difference of a tenth means little.

| build | first 40 s: p99, missed of 280 | steady p99 | surge: answers/s | missed | CPU s for an answer in the surge |
| --- | --- | --- | --- | --- | --- |
| `8575f6d2` | 20.0 s, 4 | 3.4 s | 11.1 | 78 of 735 | 3.96 |
| `48361d12`: the new admission rule, and a plan's parts read from its bytes | 13.9 s, 0 | 3.5 s | 10.1 | 139 of 779 | 4.23 |
| the same, with no extra passes in a busy pact | 15.9 s, 0 | 3.3 s | 13.4 | 39 of 864 | 2.99 |
| that, with the optimising compiler for nearly all code | 17.3 s, 0 | 3.4 s | 11.5 | 62 of 856 | 3.15 |
| **no extra passes, and the quick compiler alone** | **3.4 s, 0** | 3.3 s | 11.1 | 732 of 1,483 | 3.22 |

In the last run the pact judged the surge to be a flood, and 674 of the misses are prompt 429s, which the analysts repeat. A longer surge did that to the third build too.
**No build carries 200 analysts at this size.** In the surges, answers covered 98.6 to 99.5% of the healthy sites. The first dataflow had 11 to 13 answers a second at 3,000 sites with as much CPU, so nothing has been gained here.

## Where the time goes

The machines were 94 to 100% busy. At first a peer's event loop took as much as its engine.

- **A fifth of the loop was reflection**, which listed the parts of each plan in order to check its version. Reading the plan's bytes instead takes 4% of the loop, and finds the same parts in 49 plans.
- The rest of the loop is flat. The policy's bounds take 13%, TLS 10%, parsing 8%, checking the plan 6%, and signatures 3%. That is about 6 ms at each site for each answer.
- The engine takes about 8 ms, of which the site's own rows are 5. The same work takes 1.3 ms in `EngineBenchmark`. We suspect cold caches, since 24 peers take turns on 8 cores, but have not shown it.

## Wrong guesses

- **That a busy pact should take more passes**, because thin links would be its limit. With a third of a core the processor is the limit, and a second pass doubles the fixed cost of a query. The rule is removed.
  It may still be right where the links are what is behind, but a report of load does not say which queue is long.
- **That the loop was slow for want of the optimising compiler.** It cost the same with both. Without that compiler, a cold pact is as quick as a warm one.

## What to try next

The fixed cost of a query is the largest part, so queries that travel together should gain most: one frame, one signature and one wake-up for many. A flood should not turn look-ups away, since they pass the queue.
