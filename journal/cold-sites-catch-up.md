# What a restarted site does before it is counted

## The problem

At 3,000 sites, those that had just restarted had [73% of the surge's tail](where-the-time-goes.md). Their median scan was quick, but single ones took 2 to 12 s, and all the others waited behind those.

These runs had four full-size sites under the hunt's questions. One was killed, and started again on a core of its own, which a busy loop shared with it for "half a core".
It held a quarter of all roles, far more than in a large pact. **Each figure is of one run**, on a crowded virtual machine, and the logs grew from 30 to 50 minutes meanwhile.

## What a cold site costs

| on a whole core, at 8 questions a second | CPU ms for an answer, without the warming thread |
| --- | --- |
| 9 to 12 s after the start | 92 |
| 12 to 18 s | 47 |
| 18 to 27 s, with compiling in spare time | 46 |
| 40 to 60 s, in another run, on half a core at 6 a second | 28 |

A start takes 6 s of CPU until the site has joined. On half a core it was then counted at 13 s, and **every answer of the pact waited up to 15 s for it**, until 35 s.
Those 20 s had 10 s of CPU, where 3.5 would have done later. A third of a core was not tried: it would be counted only after its 15 s, and then take twice as long to catch up.

| of those, by a profile | s |
| --- | --- |
| loading more logs, and rolling them up | 1.7 |
| questions in DuckDB | 0.65 |
| the engine's methods in the quick compiler's code, mostly kernels | 1.7 |
| the interpreter: the loop; the engine | 1.0; 0.8 |
| the compilers: C1; C2 | 1.9; 0.8 |

A restart had loaded only 20 minutes, so the first longer question loaded the rest. It did so at the engine's low priority, behind the compilers, and while it held the table's copy.

## The options

| on a whole core | joined, s | counted, s | the longest wait of those asked then, s | CPU from 12 to 21 s | CPU in 27 s |
| --- | --- | --- | --- | --- | --- |
| as it was | 5.7 | 7.6 | 3.5 | 3.25 | 18.5 |
| **load 70 minutes first** | 6.4 | 9.3 | 1.6 | 3.38 | 18.6 |
| initialise all classes, and give the 4,000 busiest methods to C1 at once (f722d458b) | 8.3 | 9.7 | 3.5 | 2.89 | 18.7 |
| both | 8.5 | 11.6 | 2.2 | 3.03 | 18.6 |
| both, and 200 kernels to C2 | 8.4 | 12.4 | 3.1 | 3.40 | 18.7 |

The fifth column leaves out the warming thread. **No order saves any CPU.** Each only moves work to before the site is counted, and the load is the part that blocks others.
Compiling first delays the joining by 2.6 s, for a tenth less afterwards. A kernel's time in C1's code, about 8 ms in those 20 s, is about what optimising it costs, so the thresholds stay.

So a restart now loads the whole hour, on the thread that has the process's priority. A site may be missing for 15 s, so after 13 s it is counted as it was before: with 20 minutes of logs, or after 5 s of loading.

| the old and the new build in turn | joined, s | counted, s | the pact's median wait for those asked at 15 to 20, 20 to 25 and 25 to 30 s | the longest |
| --- | --- | --- | --- | --- |
| half a core: old | 13.8 | 13.8 | 11.0, 9.1, 5.2 | 14.9 |
| new | 15.7 | 15.7 | 9.1, 6.6, 3.3 | 10.9 |
| a whole core: old | 6.5 | 8.2 | 2.1 | 5.1 |
| new | 8.5 | 10.7 | 1.5 | 4.8 |

**The gain is small, and it costs 2 s more of absence.** On one core the urgent load delays the joining, which it should not where there are several. Nothing here has run at 3,000 sites.

## What is left

With no bound on the absence, and both options, the site on half a core was counted at 28 s, and no answer waited over 4.8 s. So the tail can be removed, but only by leaving the site out for longer than it may be.
A site needs about 11 s of CPU before it keeps up, of which compiling is 4. Java 25 cannot keep compiled code, and the copy of the logs is not kept on disk. Those two are still the levers.
