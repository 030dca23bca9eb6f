# Short commands, and two tests that a slow machine failed

## The problem

On a slower, fully loaded machine CI failed `OperatingGuideIT` and `GiantIT`, and left no logs. The suspect was [the new way of compiling](cheap-starts.md).
**That guess was wrong**: neither test's peers have a recording, so none of it applies to them. Both tests had always been near their limits.

Each figure is of one run, on a crowded virtual machine.

## The operating guide

It runs 75 commands one after another, and starts a peer eight times, within 300 s. A command loaded 3,600 to 5,400 classes from jars.

| seconds: waited, and CPU | `steward init` | `status` |
| --- | --- | --- |
| no cache | 0.72, 1.12 | 1.49, 1.70 |
| the quick compiler's thresholds ten times as high | 0.70, 0.80 | 1.55, 1.43 |
| the interpreter alone, with a cache that had only the first command | 0.97, 0.99 | 1.65, 1.39 |
| an archive, made from a list of classes | 0.58, 0.99 | 1.02, 1.21 |
| an ahead-of-time cache, from a rehearsal of 13 commands | 0.60, 0.85 | 1.14, 1.12 |
| **that, with picocli's classes in the format of Java 8** | **0.43, 0.74** | **0.88, 0.96** |
| that, with the higher thresholds | 0.59, 0.65 | 1.02, 0.83 |

- picocli is compiled for Java 5, and the JVM keeps no such class in this cache. The build now writes the same instructions in the newer format.
- Higher thresholds save CPU, but on another core than the one for which the user waits. They were not taken.
- Three more changes were not timed alone. By a profile, a client of plain HTTP spent 170 ms on a TLS context, and picocli 30 ms on looking for Groovy in every jar. By HotSpot's source, an exit waited 300 ms for the client's selector.
- A release held the archive of Java's own classes only for ordinary object headers, so a peer without `muster prepare` had none.

The cache takes 9 s to record, and a release brings it along. It replaces an archive that the first `muster query` left, which the users of a package could not write.
One with a peer's classes too took 24 s of CPU, more than eight starts would save.

**A moved cache can be fatal.** Java 25 gives each class the jar's old path, and then refuses to start if one is of a sealed package, as xz's are. So the rehearsal imports nothing. The guide's test runs a moved release.

| the whole guide, on two cores | seconds | CPU |
| --- | --- | --- |
| before | 257 | 371 |
| after | 169 | 281 |

Of what is left, 22 s build and unpack the release, and about 55 s wait for peers to start.

## The giant

None of this test's questions has a lower bound on time, so each read the store, although the copy in memory had every row. That took the flooded site 1.5 to 4 s of CPU for each pass.
Its link needs 1.7 s for a checked contribution. So with less than a core the link was never full, and the site was right not to call itself a giant.

A question with no window still starts no load. But it now reads the copy if that reaches back to the site's first record, as in a site's first hour. The test is unchanged.

| seconds | cores for the whole test | the first ranking, of 20 | the spared one, of 20 | those across the crash, of 60 |
| --- | --- | --- | --- | --- |
| before, under a profiler | two | 7.1 | 8.1 | 23 to 40 |
| before, with a window on the questions that fill the link | one, and later half of one | 7.1 | 14.6 | 55, and then refused |
| **after** | one | 5.5 | 3.2 | 2.3 to 5.5 |

**The engine's threads have a niceness of 10**, so that the loop goes first. Beside two ordinary busy loops of the same session, on two cores, the old build's first ranking was refused after 18 s.
A service has a control group of its own, where that does no harm. In the suite, what never looks at the clock must have a lower priority than those threads.

## A port that was taken

A peer once found its leased port in use, while a test of the console ran. Selenium picks its driver's port at random below the range for outgoing connections, where the leases lie. That is the likely cause, and was not reproduced.
The driver and the tests' listeners for logs now take their ports from the same leases.

## Warming is not what made the suite longer

Only `ReleaseIT` and the tests that start a share of a benchmark record methods to compile ahead. Against their recorded times, the classes that start peers took 3,570 s for 3,270, and the simulations 8,500 for 6,290.
`ReleaseIT` grew from 66 to 172 s.
