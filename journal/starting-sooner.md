# Where a joiner's 13 seconds went

## The problem

On a saturated machine a new site [needed 13 of the 15 s](fault-runs.md#a-joiner-that-was-late) that `chaos holes --churn 20`
allows it, and we did not know why.

I ran that drill with 45 peers on 6 cores, which is as crowded as 60 on 8. A temporary build printed the time at each step of the
start, and how long the thread had run and had waited for a core. Each column is one run's one joiner, on a shared machine.

| seconds | before | joins while it rehearses (`1df60ec`) | and its witnesses know that it is new (`63fc6cb`) |
| --- | --- | --- | --- |
| the JVM, until `main` | 1.0 | 1.6 | 1.3 |
| reading the commands' options | 1.3 | 0.8 | 0.5 |
| loading the library for hashes and signatures | 0.9 | 0.8 | 0.7 |
| the configuration, the store and TLS | 2.1 | 1.0 | 1.9 |
| waiting for the rehearsal | 2.4 | 0 | 0 |
| warming up, and listening | 0.4 | 0.8 | 0.7 |
| links, and the roll call | 2.0 | 1.9 | 1.6 |
| waiting for witnesses | 4.0 | 4.2 | 0.1 |
| **until it may be counted** | **14.1** | **11.1** | **6.7** |

The first 5.4 s were 1.3 s of work on one thread, which waited 3.7 s for a core. So every millisecond there costs four.

## What changed

**The largest part was a timer.** A site with an empty disk [asks 16 witnesses](witnesses.md) whether it once had more. If one of them
is down and the rest know nothing, it waits 5 s, since they might have lost their disks too. Nobody knows anything of a joiner, and
under churn one of 16 is often down. We had looked only at work, because the machine was busy.

| option | |
| --- | --- |
| A shorter wait | It guards against counting a site that has lost its logs. Not tried |
| No wait for a site with an admission and an empty disk | A joiner that was wiped looks just the same. Not tried |
| **A witness says when it knows that it was never told** | Chosen. It has run since before the site joined, so it has lost no note |

Five of the nearest eight must say so, just as five must hold a note for an old site. The other eight do not count, since they
would not have been told. `RecoveryTest` fails if either condition is dropped.

**A peer no longer waits for its rehearsal.** Joining is mostly waiting for others, so the two go on together. That also removed the
special case that told a joiner or a restart from a founder. The rehearsal ended before the peer could be counted in all twelve starts
that I read. But a peer has links a little sooner than that, and may be given a role while it is cold.

**Only the command that runs has its options read.** Reading all 22 took 0.27 s of the main thread, and reading one takes 0.12.
Every command gains that.

Five restarts in each run came as the load ended. They took 3.2 to 4.3 s before, and 2.8 to 4.9 s after, so **no gain is shown for a restart**.

At `1916b48` the drill also passed with 60 peers on those 6 cores.

## Not done

- The library for hashes takes 0.2 to 0.3 s, mostly to unpack itself and check its jar's signature. Loading DuckDB and TLS beside it
  might save 0.15 s. But nothing may be hashed before it is in place, and that would be a race.
- These peers already have the JVM's [cache of classes](peer-footprint.md), so its lack was not the cause. `muster peer` has none.
