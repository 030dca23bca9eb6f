# Compiling ahead

A peer with a recording now follows [a later design](cheap-starts.md).

## The problem

An attack does not warm a pact up. [The corner](the-corner.md) missed 60 of its first 280 questions on a quiet host, and none later. The first hundred waited 10 to 18 s.

Each peer compiled 5,200 methods in those 40 s, most of them in the first ten, and all peers did so at once. That was 2.3 s of CPU, for a peer with a fifth of a core.
In a small pact, the flooded site's first 12 s cost 9.0 s, and a later 12 s cost 3.2. Compiling was 2.8 s of the difference. Nearly all the rest was ordinary work, done by the interpreter.
Loading logs was 0.1 s. The kernels were also optimised from a poor profile, and thrown away some 80 times a peer. And 1,850 classes were missing from the startup cache.

Java 25 cannot keep compiled code. So the compiling has to happen in each process, before the attack.

## The options

| option | result |
| --- | --- |
| A longer rehearsal | A method is compiled after about 50 calls. For 40 questions that is minutes of CPU, and it reaches no TLS, role or audit entry. Not built |
| A pact inside the process | It would need stores, ports and logs of its own, and as many rounds. Not built |
| The JVM's `AOTCompileEagerly`, from a thorough recording (0564c28b) | **It collapsed**: the quick compiler took 80 s for 8,000 methods, and 82 of 120 questions were missed |
| **A recorded list of methods, handed to the compilers 48 at a time** | Chosen |

The collapse had [happened before](optimising-the-kernels.md), and `perf` now explained it. HotSpot scans its whole queue to pick each method, which took 30 ms with 19,000 waiting.
I tried to pace it by initialising classes slowly, but a peer's own start initialises thousands.

`muster prepare` now runs a pact of four sites, with up to 200,000 flows each, through three rounds of 41 questions. It keeps the JVM's log of what was compiled, and the kernels' profiles.
The questions cover the operators, and none is the hunt's. A peer gives that list to the JVM through `WhiteBox`, HotSpot's diagnostic interface. That is no supported API, so
a peer that cannot bind it warns and goes on. A release brings its own Java, and `ReleaseIT` checks the two together. No code is run but static initialisers, so nothing reaches the audit log, a budget or a metric.

## What each step gains

Four full-size sites, one of them flooded, at three questions a second on four shared cores. CPU seconds of the mean peer, one run each:

| | until ready: C1, C2 | first 40 s: all | C1 | C2 | methods compiled | 40 s at the next 10 s's rate |
| --- | --- | --- | --- | --- | --- | --- |
| before (one site was being profiled) | 3.5, 2.0 | 12.4 | 2.27 | 0.99 | 7,700 | |
| the thorough cache and its profiles; one peer of the four has the list | 4.7, 2.4 | 12.5 | 2.43 | 1.15 | 7,600 | 7.9 |
| the kernels compiled ahead, and little else | 5.0, 2.1 | 12.1 | 2.63 | 0.24 | 8,000 | 7.5 |
| **the whole list** | 8.0, 2.9 | **9.0** | 0.43 | 0.11 | 1,300 | 7.4 |

So the cache alone gains nothing that shows. Most of the 1,300 are lambdas' classes, which have no names to look up.

The corner, on quiet hosts, once each. The later builds have other work in them too, which made a steady answer a fifth cheaper.

| | missed of the first 280 | their p50 and p99, s | CPU ms an answer: first 40 s, steady | the compilers' part of those | until ready |
| --- | --- | --- | --- | --- | --- |
| fd989d72 | 60 | 3.6, a miss | 35.4, 22.2 | 32%, 10% | 72 s |
| 061854ec | **0** | 1.3, 3.0 | 19.4, 18.0 | 7%, 2% | 96 s |
| with the changes under Memory, and `--question-seed 31` | **0** | 1.3, 3.3 | 16.8, 16.6 | 6%, 2% | 97 s |

## What it costs, and when it runs

The list has 27,500 methods, and takes 12 s of CPU, of which a start used to spend 4. `muster prepare` takes 40 s on four quick cores, where it took 11, and 100 s on a slower machine. Tests of small sites record only classes.

A site that starts with no logs compiles at once. A restarted peer waits 20 s, and while questions come it compiles only 25 methods a second. Otherwise it would be the site that every question waits for.
So **a peer that restarts in an attack still pays as it goes**, and so does a whole pact that is attacked within a minute of a blackout.

Only a peer with less than a core and with memory set aside does this. With a whole core the optimising compiler must be free to take any method, which one from the list never is.

## The logs in memory

No benchmark shows this one, since each asks as soon as its pact is ready. A site dropped its copy of the logs after ten idle minutes, so a real attack's first question would have had every site
load it again. An idle peer with memory set aside now renews it every 30 s, with its roll-ups and its blocklist's marks. The gain is reasoned, from the 1.5 s that the load costs a site at its start.

## Memory

Anonymous memory of a full-size peer after the first 40 s, in MB, of which 682 are the heap. One peer each:

| 3acf31bf | compiling ahead | that, with the cache left in place |
| --- | --- | --- |
| 878 | 969 | 914 |

The cache has grown from 76 to 105 MB, and code and its tables from about 26 to 62. The JVM copied every page of the cache, for two reasons, and removing only the first saved nothing.

- It moves the cache to a random address. Each cache is now recorded for a random address of its own, and stays there. So the address differs between sites, but no longer between starts.
- `AlwaysPreTouch` writes to it. That option also cost a restart up to 8 s on a virtual machine with fresh memory. With no touching at all, the collector took 1.65 s for 0.32 until ready, and 0.36 for 0.18
  in the first 40 s. So a thread now takes the heap's pages, on the same terms as the compiling. The main thread's start went from 9.9 to 5.4 s of CPU.

**A peer still holds 36 MB more than at 3acf31bf**, and 50 MB of the cache's file are resident besides, which the kernel can drop. The recording keeps a profile of every method, though only the kernels' are used.

## Not tried

The collector takes 2.5% of a steady peer, so its settings were left alone. Stubs for virtual and interface calls take 5.5% under the quick compiler, but are spread over all the code.
