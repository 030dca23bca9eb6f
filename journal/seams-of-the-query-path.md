# Seams of the query path

The query path's controls are to be replaced by queues and windows. Four things stood in the way.

- Passes and retries ran only in a real peer, so the simulator never ran a question of two passes.
- `Asking` had 565 lines, eleven mutable fields and no named state. An `Outcome` of no kind meant progress, and a refusal could mean "try another root".
- Shares of the deadline were written in ten classes, and the roles called the failure detector directly.
- The 38 deliberate bugs were planted by editing source text, so renaming a variable broke a test.

## How we know that behaviour is the same

`muster simulate --narrate` prints every frame of a seed. We compared the whole narration before and after each change, for `mixed` and `hostile-member`.
The simulated scenarios of the time ran single passes, so this says nothing of `Inquiry`. `PassesIT`, `SiteRulesIT` and `HttpApiIT` cover that.

| change | seeds | lines that differ | main code, lines |
| --- | --- | --- | --- |
| states, typed results, passes in the protocol | 12 | 0 of 960,000 | +565 |
| `Engine` in three parts | 10 | 0 of 710,000 | -8 |
| owners of deadlines and health | 12 | 0 of 1,160,000 | +180 |

**We expected the code to shrink, and it grew.** Each new file repeats imports, fields and a constructor. The gain is in the longest files: `Asking` has 324 lines for 565, and `PactInquiry` 227 for 464.

Three things differ on purpose. A resignation that is sent as a report, which no honest root does, now dismisses that root, where it used to count as a refusal.
`Asking` can no longer finish twice. And a pass that is asked again with a larger size keeps its lists and cautions, without making them anew.

## Passes

| option | verdict |
| --- | --- |
| Make `Inquiry` generic in the kind of pass | No. Each planner would have to write the rules again, and the simulator would test its own |
| Let the protocol depend on `muster-sql` | No. That brings DuckDB into the protocol |
| **Move `Pass` to `core/plan`, and plan behind `QuestionPlanner`** | A pass is only a plan and what follows it. The rules moved as they were |

The first admission of a question stayed in the peer, since the windows will replace it.

`RealRowsTest` now runs the real planner's scouts on twelve sites, with a fault every 2.5 s. A third of the scouts lose findings, and a third of the other passes announce one row.
Its 36 questions took 33 hinted passes, 9 second scouts and 4 plain passes after a hint, with failovers of every role. Every answer was exact. It found no bug.

## The engine

`Engine` computed, spilled, encoded deltas and gauged load, and both of its wrappers forwarded all of that. One interface that extends three would have left them so.
So the protocol takes `EngineParts`, a record of the three, and a wrapper forwards only the computing. The probe of a stuck engine has a name, where it used to be the decoding of an empty list.

## Planting bugs

| option | verdict |
| --- | --- |
| Switches in production code | No. A released peer could be made to misbehave |
| Subclasses or injected parts | No. Most of the bugs are in private methods of final classes |
| Replace whole methods as classes load | Too coarse. Many bugs drop one test of several, and would need a copy of the rest |
| **Replace named calls as classes load** | All 38 fit. One needed a product to be given a name, `Window.roomOnCredit` |

Each chosen call becomes an `invokedynamic` that looks for the present thread's replacement. So all bugs share one copy of the classes, where each used to have its own, and its own run of the compiler.
On four cores of a busy machine, one run each, the three shards took 225, 312 and 667 s, for 238, 353 and 686. **We had guessed that loading and compiling were much of the cost.** Sharing them saved only 3 to 12%. The time goes on seeds: four bugs are first caught at seed 26 or 27.

Both third shards ran 100 seeds in vain, for the same reason. Relayed frames had just begun to need a key, and the simulated impersonator sent none, so it no longer reached the proof of origin. It now sends one, and that bug is caught at seed 6.

Two of our first translations were wrong, and showed as bugs that nothing caught.

- One named the outer class for a call in a nested one, and matched nothing. A call now belongs to its outermost class, and the test fails at once if a name matches no call.
- "Lost copies are not repaired" was planted by asking the store about no copies, and the one seed of `durability` passed. Dropping the copies after the store had named them, as the old edit did, fails it. We did not find out why the two differ.

## Deadlines and health

`Timetable` has the root's moments, `AskerTimetable` the asking peer's, and `Patience` how long one role waits for another. `DeadlineOrderTest` asserts their order for deadlines of 100 ms to an hour, and for up to 1,024 cells.
Below about five seconds, the 2 s that a root is always given leave no time for a second opinion, so the test of replacements starts there.

`PeerHealth` mostly passes questions on to the failure detector. It is there so that one lease can replace the probes without a change to any role, and `ArchitectureTest` keeps the roles from going round it.
The gauges of load stayed in `Admission`, and the three meanings of "a few sites" were left alone, since most of them go with the controls.
