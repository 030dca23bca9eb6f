# Failures that were never explained

An independent model reviewer collected the first fourteen from this journal. A later pass explains nothing, so each is open unless it has a cause.

| failure | what is known, and what was tried |
| --- | --- |
| Nine late replies with seed 73519 of the check of promises | A question's wait before it was read [did not count against its deadline](bugs/starting-peer-replies-late.md). That fits, but the record is gone |
| A refusal after 2.8 s, in an outside run of 34 sites | Its record was lost. Nothing more was tried |
| A 429 that came 1.07 s late in `checks/run --seed 44` | As the first |
| The standstill of 3,000 sites | [Slow syncs multiplied](bugs/slow-disk-multiplied-its-own-work.md). That was shown on 50 sites |
| A peer of 3,000 ran out of heap | A peer now logs its accounts first, and fails its jobs when the heap is nearly full. The load has not been repeated |
| `chaos overload` failed twice, and `chaos holes` had its first eight questions refused | The first fits [a first burst's late 429s](bugs/first-burst-is-turned-away-late.md). The second came again on four cores, with 23 refusals among the first 24 questions. Twenty rehearsals had timed out, and a lone question took 18 to 20 s, before the faults and after. So 60 sites need more cores than that |
| `SlowestSiteTest` covered 99.875% after a harmless change | It has [an open bug](bugs/surge-leaves-healthy-sites-out.md) |
| Two of eight batches of 63 MB got no reply in `checks/limits` | [Eight take 60 s of CPU in turn](checks-of-the-promises.md), and the check waits 60 s. At 9550106e6 all eight got a reply |
| A `count(*)` after a full disk had all three sites `late` | That part of `checks/limits` ran again, and did not show it |
| One site of 3,000 was not ready for two minutes | Nothing was tried |
| A question took 17.9 s after its root replaced a sound reducer | `checks/run` left no owed question unanswered. `--heavy`, which replaces reducers, was not run again |
| Loops took twice the CPU beside sites of 0.1.0 | Not profiled |
| A tester's pact never probed its giants | [Another pact of small sites did](giants.md) |
| Two of 192 analysts' questions got a needless 429 | With 192 analysts and 11 answers a second, 72 got a late 429. That queue takes 18 s, so those were not needless. The first run had 43 a second, which four cores cannot repeat |
| `UpgradeIT` and `OperatingGuideIT` failed in one run | The kernel's log shows that the machine was paused then. That is inferred to be the cause |
| In `FenceTest`, a run of 0.2.0 once yielded to an upgraded copy | The test was wrong, as its log shows. Its stand-in for 0.2.0 dials the site's address, which that release does not, and came first for the one refusal that was meant for the copy. Both are now refused, and the stand-in ignores that |
| A sound site was `unreachable` for a question of 3 s, with seed 4409 of the check of promises | A partition had healed 1.2 s before, and the cores were saturated. It was not reproduced |
| Two upgrades under load seemed to miss followed lines | They were late. In six more, with up to four busy loops to a core, every line came within 28 s, and no upgraded site lagged 5 s without a gap |
| `GiantIT` failed in one run | That build's [scout skipped slow giants](bugs/scout-used-up-the-time.md). It passed once that was undone |
| A 429 came 1.01 s late in `checks/run --seed 1`, at 9550106e6 | It was during the fault `starve`, with a build on the same cores. That peer's timer for another question fired 0.7 s late then, so the process stood still. Nothing else broke |
| `chaos overload` had 241 misses that were no prompt 429, at 9550106e6 | It kept 12.5 of 14.1 answers a second. About 140 fit [a burst's late 429s](bugs/first-burst-is-turned-away-late.md). The others came late in one flood, and were not traced |
| A followed file had 232,000 of 324,640 lines after 30 s in `checks/limits`, at 9550106e6 | The cores were full, and the machine's disk stalled. The same pact later had each line once |
| Three 503s on the PostgreSQL port came 1.4 to 2.4 s late, with seed 7368 of the check of promises | [Preparing was not counted](bugs/preparing-was-outside-the-deadline.md), which fits 0.6 to 1.6 s of each. But that time may have passed before the socket was read, which that port still does not count. The other 0.6 to 0.9 s passed within the peers' own count |
| A second peer logged nothing and had not exited after 40 s, in that run | It was still starting. By its files' access times, it read its configuration after 35 s and its store after 40, so it had dialled nobody. Other peers served after 24 to 30 s. It alone shared the checker's scheduling group, which is inferred to be the difference |
| A joiner was ready after 49 s, where 45 are allowed, in that run | All three joiners took 38 or 39 s to serve, and measured themselves as slowed 15 to 18 times. The late one had logged its joining by then. Why it needed 11 s more to be ready, and the others at most 3, is unknown |
| Three cases of `PostgresServerTest` missed deadlines on busy cores | All passed on one core beside three busy loops. Beside twelve, three got a right `53000` after 20 s: two while the catalogue's process started, and `coverageComesAsRowsToo` while the engine loaded its classes. Engine threads have a niceness of 10, and beside three loops one got 3.4% of the core, where other threads get 25%. Whether these are the first run's three is unknown. Nothing was changed, so it can come again |
| A case of `StandingQuestionsIT` failed on busy cores | On one core beside three busy loops, two failed. One had [skipped ticks while it caught up](bugs/ticks-were-skipped-while-catching-up.md), which is fixed. In `itReportsScansThroughTheLossOfASiteAndACrashOfItsPeer`, two peers that had just restarted missed a deadline of 5 s, one of them slowed 17 times. The refusal was rightly posted, and the test allows none. That can come again |
| `checks/standing` had a scan reported after 36 s, where 30 are allowed | It passed on two cores beside a busy loop. With ten sites and a loop on one core, seed 4 took 36 s again. The asker was killed twice in a row, and answered its first tick 10 s after it listened again. Every scan was reported. Two other expectations failed, since a tick lacked a second site, and the first was refused. Nothing was changed |

## With the new queues and notes

| what failed | what is known |
| --- | --- |
| `FileFollowerTest` stored 7,500 rows for 6, once | A follower looks for its rotated file in the folders beside its own, which were other tests'. [That was reproduced, and is fixed](bugs/neighbours-log-was-taken-for-a-rotation.md) |
| `OperatingGuideIT` did not end in its five minutes, once | The machine's load was 150 to 190 on 32 cores. It takes 186 s on a quiet machine. Not traced |
| `EnginesAgreeTest` with a file of 36 further shapes, at seeds 9 and 11 | The fixture withdrew three batches by number, and one could be its own withdrawal of an address. The store was right to refuse. The fixture now passes over that number |
