# Failures that were never explained

An independent model reviewer collected the first fourteen from this journal. A later pass explains nothing, so each is open unless it has a cause.

| failure | what is known, and what was tried |
| --- | --- |
| Nine late replies with seed 73519 of the check of promises | A question's wait before it was read [did not count against its deadline](bugs/starting-peer-replies-late.md). That fits, but the record is gone |
| A refusal after 2.8 s, in an outside run of 34 sites | Its record was lost. Nothing more was tried |
| A 429 that came 1.07 s late in `checks/run --seed 44` | As the first |
| The standstill of 3,000 sites | [Slow syncs multiplied](bugs/slow-disk-multiplied-its-own-work.md). That was shown on 50 sites |
| A peer of 3,000 ran out of heap | A peer now logs its accounts first, and fails its jobs when the heap is nearly full. The load has not been repeated |
| `chaos overload` failed twice, and `chaos holes` had its first eight questions refused | The first fits [a first burst's late 429s](bugs/first-burst-is-turned-away-late.md). Nothing was tried for the second |
| `SlowestSiteTest` covered 99.875% after a harmless change | It has [an open bug](bugs/surge-leaves-healthy-sites-out.md) |
| Two of eight batches of 63 MB got no reply in `checks/limits` | Nothing was tried |
| A `count(*)` after a full disk had all three sites `late` | Nothing was tried |
| One site of 3,000 was not ready for two minutes | Nothing was tried |
| A question took 17.9 s after its root replaced a sound reducer | Nothing was tried |
| Loops took twice the CPU beside sites of 0.1.0 | Not profiled |
| A tester's pact never probed its giants | [Another pact of small sites did](giants.md) |
| Two of 192 analysts' questions got a needless 429 | Nothing was tried |
| `UpgradeIT` and `OperatingGuideIT` failed in one run | The kernel's log shows that the machine was paused then. That is inferred to be the cause |
| `GiantIT` failed in one run | That build's [scout skipped slow giants](bugs/scout-used-up-the-time.md). It passed once that was undone |
