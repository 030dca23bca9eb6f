# A new user's first hour

The README's two commands were tried as an ordinary user, from a clean clone, with an empty Maven cache
and Java 17 as the default. All of it was held to two cores, which other work also used. Memory was
measured, as the sum of the processes' proportional shares, and not capped. For `./test` the JVMs were told
that the machine had 8 GB. The Debian packages of `.ci/run` were there already.

| | time | most memory | outcome |
| --- | --- | --- | --- |
| `./muster demo`, with the first build, 48 sites | 2 min 33 s | 6.1 GiB | worked |
| `./test`, at 8db909d | 17 min 36 s | 2.6 GiB | **2 of 1,079 failed** |
| both again, at 2852f76 | 2 min 11 s, and 20 min 12 s | 6.3 and 3.0 GiB | worked; all 1,173 tests passed |
| both again, at e02778a and b7b337d; memory not measured | 2 min 37 s, and 20 min 34 s | | the demo worked; **2 of 1,270 tests failed** |

The last two failures were `ShellIT`'s. That user had no login shell, which tmux needs; with `SHELL` set, both pass.

In the first trial, one failure was the trial's own: the new user lacked the setting by which npm finds its certificates.

## A client that hung on two cores

`RealLogsIT` kills a peer that follows a file, and the peer seemed to give no reply for 30 s. I read the
HTTP server for a lost request, and suspected a clash of ports. Both guesses were wrong: the peer was well.

The JDK's `HttpClient.sendAsync` hands over each reply through the common pool. On two cores that pool has
one thread, and the test was writing its log on it. On 32 cores there had always been another.

Moving the test's writer would have been one line. But any program that uses `MusterClient` beside a
parallel stream would wait in the same way. So the client now makes a blocking call on a virtual thread
(`132aa47`). The test is unchanged: on two cores it failed both times before, and passes after.

## Held to 8 GB

Later trials ran under a watcher that sums the proportional memory of all their processes, a few times a second, and kills them above 8 GB. That is
not a kernel's limit: it can miss a short peak (its gaps reached 5 s in the demo), and does not count the file cache. The programs still saw the
real machine's 125 GB, which is the harder case. On a machine of 8 GB the demo would start 27 sites, not 48. The user had no login shell.

| commit | demo | `./test` |
| --- | --- | --- |
| 790fa76, with the JVMs told of 8 GB by `JAVA_TOOL_OPTIONS` | worked, 6.97 GB | **4 failed**, at 3.24 GB. `StoreUnderFaultsTest` takes the JVM's notice of that variable for its child's output |
| 790fa76 | worked, 6.98 GB | **killed at 8 GB.** With no limit of its own, the tests' JVM may take a quarter of the machine |
| dde2ef2 | worked, 7.05 GB | all 1,365 passed in 20 min, 3.74 GB |
| c83d26b | worked, 6.55 GB, but the watcher was starved for 20 s. Again: 6.97 GB | all 1,369 passed in 19 min, 3.76 GB |

Since dde2ef2 the tests' heap is 2 GB on every machine.
