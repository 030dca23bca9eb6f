# Checking the promises from outside

The chaos tool and the simulator share code and assumptions with what they test. `checks/run` shares
none. It was written from the specification and the documents, before reading the engine. Its reference is
a few lines of Python for each question. [promises.md](../docs/promises.md) says what it covers.

## Every run

The machine was shared, at loads of 30 to 100. During seeds 8 and 9 the load fell from about 60 to 10.

| seed | build | answers, all checked | outcome |
| --- | --- | --- | --- |
| 1 | d762b7e | 1,799 | passed |
| 2 | 8761b95 | 1,781 | passed |
| 3 | ee0b7f4, with the fix of the graces below | 1,650 | **failed**: one refusal 1.16 s after its deadline. All answers exact |
| 4 | de7b6fa, logging the JVM's pauses | 1,699 | passed |
| 3 | 1ef7bd7, with the deadline's timer off the loop | 1,203 | passed |
| 101, heavy | f53fd96 | 923 | passed, but see [the early refusals](#refusals-that-came-too-soon) |
| 7, heavy | 5078f2e | 1,014 | passed |
| 5 | 5078f2e | 1,427 | passed |
| 6 | 5078f2e | 1,380 | passed |
| 8, heavy | b3c404b | 1,143 | passed, but see [two needless refusals](#two-needless-refusals) |
| 9 | b3c404b, side by side with seed 8 | 1,520 | passed |
| 8, heavy | 0b57da7 | 1,189 | passed |
| 10 | 0b57da7, side by side with seed 8 | 1,507 | passed, with one needless refusal |
| 11 | 7fb57d9; refusals are judged from here on | 994 | passed |
| 10 | 7fb57d9 | 1,092 | passed, but see [the refusal that it excused](#judging-refusals) |
| 12, heavy | 7fb57d9; with the calm spells from here on | 1,746 | passed |
| 13 | 67f5450 | 2,222 | passed |
| 10 | f53fd96, an old build with known faults, as a control | 2,429 | **failed**, as it should: 12 needless refusals, and 19 of 16,290 healthy sites left out |
| 14 | c3a52cb | 2,246 | passed |
| 15 | fe71684 | 2,145 | passed |
| 16 | c7fd078 | 2,202 | passed |
| 17 | b4a3c16 | 2,393 | passed |
| 10 | 1e1fd68 | 2,344 | passed |
| 19, heavy | 6b36256, on six cores | 1,552 | passed |
| 10 | 6b36256 | 2,366 | **failed**: one refusal [1.002 s after its deadline](#late-again). All answers exact |
| 18 | 6b36256 | 2,244 | passed |
| 10 | e02778a, with the pulse | 2,225 | **failed**: one 429 [1.86 s after its deadline](#late-again). All answers exact |
| 20 | e02778a | 2,260 | passed |
| 21, heavy | e02778a, on twelve cores | 1,421 | passed |
| 10 | e2602bf, with the same peer as e02778a, logging the JVM's pauses to find the cause | 2,123 | passed **without a fix**, which excuses nothing |
| 10 | b7b337d, which [puts off collections](#putting-off-the-collection); logging pauses | 2,079 | passed |
| 22 | b7b337d, logging pauses | 2,192 | passed |
| 23, heavy | b7b337d, logging pauses | none checked | **no verdict**: stopped for lack of time after ten of its seventeen or so minutes, before the calm spells |
| 23, heavy, run whole | b7b337d | 2,040 | passed |
| 1, heals | 23b84df | 2,009 | **failed**: [17 of 16,576 healthy sites left out](#around-a-heal). All answers exact |
| 1, heals | 63fc6cb, with the fix | 2,381 | passed |
| 24 | 8b2b0c2 | 2,294 | passed |
| 2, heals | 790fa76 | 2,559 | passed |
| 25, heavy | 790fa76 | 2,058 | passed |
| 10 | 790fa76 | 2,025 | passed |
| 26 | 790fa76 | 2,051 | passed |
| 1, heals | 790fa76 | 2,649 | passed |
| 10 | c83d26b, the final code | 1,882 | passed |
| 1, heals | c83d26b | 2,355 | passed |
| 27, heavy | c83d26b | 1,868 | passed |

From seed 11 on, a run had four cores unless the table says otherwise, and about a sixth of four was idle.
Seeds 1 and 2 starved the peers only by confining them to two cores. Seeds 3 and 4 added twelve busy
loops on those cores.

## Can it fail?

Each run forges breaches in its own record, 14 at first and now 18, and all were caught every time. Two bugs were also
planted in a copy of the sources.

- **`<=` for `<` where the rows in memory are extended backwards**, which doubles the rows on one
  millisecond. Caught: 93 wrong answers in a short run.
- **The [snapshot race](snapshot-race.md), put back. Not caught**, in three runs with 2,946 answers.
  I had expected starvation to bring it out. My guess is that the new engine reads the store so briefly
  that a whole commit seldom fits in the gap. `SnapshotTest` is the only guard against it.

Those three runs made the starvation harder. Two cores alone still gave 13 answers a second. Busy loops
changed little until each had its own session, since Linux shares a core out by session.

## The heavy mode

Convoys, rounds on promised seals, deputies and sliding totals begin only with many rows or a busy line.
The first load had too few rows and no thin link. `--heavy` was added for them by a reader who had written
none of them. Peers count convoys but not the others, and the program was not to change for the check. So
the JVM's flight recorder counts calls of a few methods. Each figure is a lower bound.

| | seed 101 | seed 7 |
| --- | --- | --- |
| convoys | 235 | 207 |
| contributions in them | 788 | 708 |
| convoys given up on | 3 | 7 |
| rounds | 948 | 958 |
| rounds on promised seals | 243 | 209 |
| deputies' rounds | 59 | 46 |
| custodians replaced | 380 | 345 |
| segments slid out of totals | 861 | 783 |
| siftings, for a HAVING and for a LIMIT | 2,424 and 974 | 2,550 and 987 |

A path that was taken need not have given the answer. So three bugs were planted in copies of f53fd96, the
first in one run and the other two in another.

| bug | wrong answers caught |
| --- | --- |
| A deputy leaves out the lost reducer's own slice | 14 of 894 |
| Sifting for an ascending LIMIT drops the rows that tie for last place | 19 of 920, in the one question that sorts that way |
| Sliding totals take the window's old edge a microsecond late | 15 of 920, in other questions |

None was planted in convoys or in promised seals. Convoys here hold three or four contributions on average,
far from the 24 that a surge may bring.

## Refusals that came too soon

Reading seed 101's refusals by hand showed what the judge does not look for. A site that is merely starting
says `recovering`, and the root took that for a final no. A question that needed the site was refused after
a second or two, although it would have waited had the site still been dead. In 36 such cases a later
question was answered over all members before the refused one's deadline. A few of those followed a real
loss of a disk. Since 5078f2e the site is asked again until time runs out. The price is that a question which
needs a site with a lost disk is now refused late.

## Two needless refusals

Seed 8's record has no such early refusal. But two questions with deadlines of 20 s waited them out and were
refused, while later ones at the same peer were answered. The judge allows this. Both were then reproduced in the simulator
(`BadLinksTest`), and fixed in 0b57da7. A custodian that had resigned because it was still starting was never
asked again, and a custodian never asked a member that it heard of after the query had begun.

- One was asked just as every peer was starting again, with `min_coverage` 0.9. After 19.5 s it had reached
  0 of 14 sites. A question asked at the same peer 4.3 s after it covered all 14.
- One was asked as a new site was joining, with `min_coverage` 1. After 18.9 s it called the newcomer
  unreachable. A question asked at the same peer 0.9 s after it covered all 14.

Neither came back on that seed. **Seed 10 then had another, which is not explained.** Just after all peers had been
killed and started again, a question with 6 s called two running sites unreachable, and was refused with 10 of 13. A
question at the same peer 0.6 s later covered all 13. Three more refusals in those two runs were followed by a whole
answer at most 1.3 s before their deadlines. [Refusals like these](needless-refusals.md) were later reproduced, and fixed.

## Judging refusals

All those refusals were found by hand, in runs that passed. So a third reader, who had written none of the
program, gave the judge [a rule](../checks/README.md#when-an-answer-is-owed). Its figures were committed before the first
run, and have not changed. The 5 s are the wait that the steady load is allowed, and the 99.9% is the attack load's goal.

The obvious rule is to blame a refusal whenever a later question was answered in time. I did not use it. The later
question may be cheaper, or may have slipped in between two faults. It served only to pick refusals to read by hand.

**The first form had little power.** Faults came 3 s apart, so the next one excused nearly every refusal after
the last. And the ten analysts were all waiting just when a fault ended. I saw this in seed 11's timeline. The old
sequence was left as it was, and six faults with 10 s of calm were added after it, with questions on a schedule.
The questions owed in a plain run rose from about 250 to about 700.

**It can fail.** A forged refusal and a forged omission are caught in every run. The better test was f53fd96, which
earlier passed the check. It now fails with 12 refusals:

- Nine gave up on sites that had just restarted, seven of them after every peer had. That is seed 10's situation,
  though these gave up early, and seed 10's waited out its time.
- Three were new to me. For 6.5 s after a partition had healed, two sites went on calling each other unreachable.
  That fault was still in the newest code, and [is fixed](needless-refusals.md#after-a-partition) in c7fd078.

**It excused one real fault.** In seed 10 on 7fb57d9 a question hung for 3 s in a whole pact, and then a pause
began, which the rule takes as an excuse. Read by hand, it led to a bug: a root that had once had too few sites
waited for every missing one, even a stale one. Fixed in 224978c.

**What stays within the limit.** For up to 2 s after a partition heals, some answers lack a site on the asker's own side.
My guess is that their custodian is on the other side, and has its link to the root back before the one to that site.
A run leaves out 0 to 8 healthy sites of 7,000 to 17,000, and these are among them. Most of
the others were left out by questions that met a fault while they ran.

## Around a heal

A plain run has two partitions, so those omissions were too few to count. `--heals` has twelve, of 0.5 to 16 s, which cut off one to
six sites. It adds twelve questions a second around each heal. The judge and its limits are the same, and **the first run failed**.

| build | seed | healthy sites left out | answers that lack a site of the asker's side | answers asked for after a heal that lack any site | the last such question, after its heal |
| --- | --- | --- | --- | --- | --- |
| 23b84df | 1 | **17 of 16,576** | 13 of 1,728 | 119 of 1,342 | 2.65 s |
| 63fc6cb | 1 | 0 of 18,855 | 0 of 1,971 | 11 of 1,531 | 0.33 s |
| 790fa76 | 2 | 0 of 18,943 | 0 of 2,035 | 4 of 1,603 | 0.08 s |
| 790fa76 | 1 | 0 of 20,306 | 0 of 2,146 | 11 of 1,675 | 0.16 s |
| c83d26b | 1 | 0 of 18,868 | 0 of 1,973 | 8 of 1,554 | 0.16 s |

The counts leave out deadlines under 3 s. Every reason was `unreachable`. All 13 were answered 0.4 to 3.0 s after a heal, and none during
a cut. Most took under half a second, so nobody had been waited for. [healing.md](healing.md) has the cause and the fix.

What remains is the *start* of a cut. The three other runs on 790fa76 left out 3 of 48,060 healthy sites. Each question was under way
when a cut began, or was asked during one that took a tenth of the links. Once the missing site was the asker itself.
On c83d26b the plain run left out 0 of 12,767, and the heavy one 6 of 18,613, where 18 are allowed. Those six were not traced.

## At the limits

The documents made claims that no client had tried. `checks/limits` tries them on five sites. On 23b84df it found six faults.

| claim | what happened | fixed in |
| --- | --- | --- |
| A wrong clock only makes `now()` wrong | A year ahead for a minute, a peer **deleted all its acknowledged logs**, and hid later ones | 21e2ad0, [wrong-clocks.md](wrong-clocks.md) |
| `memory_megabytes` caps the database | One question with `replace` took all five peers past 2.5 GB, with a cap of 512 MB | 687f71f, [ruinous-questions.md](ruinous-questions.md) |
| Work ends with the deadline | After 5,000 `OR`s and a deadline of 4 s, the peers were busy for 64 s more | 687f71f |
| A damaged copy of an answer is fetched again | Not if it held another answer's bytes. It was never served, and never mended | 6dfb2d6 |
| A body slower than 64 kB/s is cut off | Any batch had 17 minutes | f666900 |
| A question may have 1,048,576 characters | HTTP takes 256 kB | the documents |

I suspected the first after reading `Retention`, so that part was not written blind. These held at the first try: both limits on
connections, the other timeouts, cancelling, a full disk, damaged stores, a peer started twice, crashes within large batches, a
followed file through eight kills, retention by size, and four of six disks lost at once.

The check changed in three ways as it was written. It had asked for less retention than a peer allows, and had sent a question
too long for HTTP. And `ruinous_questions` got more cases, a guard on memory, and the demand that peers go idle. Nothing was eased.

On 790fa76 all 197 expectations held in one whole run. So did the 191 of `checks/contract`, and the 157 questions of `checks/sql`.
All three passed again on c83d26b.

## The small print, and SQL

`checks/contract` was written from the contract and [api.md](../docs/api.md). All 191 expectations held at the first
try, on 7fb57d9. `checks/sql` asks 136 questions chosen to trip a distributed plan: NULLs in `NOT IN`, outer joins on
`site`, overlapping networks, an empty site. All agreed with PostgreSQL at the first try, on 67f5450. Two more were
[documented differences](../docs/sql.md#differences-from-postgresql), and it reported both. Both checks passed again on 6b36256 and b7b337d.

## Late replies under starvation

The last of those three runs had a 429 come 1.04 s after its deadline. Planning may run 300 ms over,
and the dataflow's 400 ms of grace then began afresh, which left 300 ms for a starved machine. Both now
count from the deadline.

That was not all: seed 3 failed after the fix. The peer had about a thirteenth of a core, and replied to
nobody for 1.3 s. I suspected a collection, but the longest in seed 4 took 215 ms. **The cause is not
known, and seed 4's pass does not show that it is gone.** The check still allows one second.

Afterwards the 400 ms of grace for a root's refusal was moved to before the deadline, for deadlines of
2 s or more. That would have covered this reply, which was 160 ms too late. A longer stall would still show.

A later reading found that the reply did depend on things that queue. Both of its timers ran on the
protocol's loop, behind every frame. And an answer that came just in time still waited, with no limit, for
one of two threads to unpack it. Now one timer on the thread that writes the reply ends the question 100 ms
after the loop should have. `PeerQuestionsTest` stops the loop for good, and still gets a reply. Whether
the loop was what stalled in seed 3 is not known. A collection, or a process that gets no processor at all,
still delays the reply.

### Late again

Seed 10 failed on 6b36256, while the peers were starved. A refusal came 1.002 s after a deadline of 1.5 s. This time the
record had the site's status four times a second, and it shows more. The peer served nobody for 1.39 s, while the others
did. The question arrived 0.14 s into that, and was refused 1.25 s after the peer woke. So the deadline had counted from when
the request was read, and not from when it came. Seed 3 may have been the same.
In the runs that passed since seed 11, the latest reply was 0.48 to 0.90 s after its deadline, always during starvation.

Since e02778a the thread that reads requests has a pulse (`Pulse`). A question that is read just after a standstill loses
that much of its time, but no more than half of it, nor more than a second. That would have taken 0.75 s off this reply.
It narrows the gap and does not close it.

**Seed 10 then failed on e02778a too.** Another peer stood still for 1.77 s, and a question with a deadline of
40 ms got its 429 after 1.90 s. No counting of time can mend that; only a shorter standstill can.

The sixteen records since seed 11 have ten standstills of over a second during starvation, each of 1.3 to 1.8 s. Seven were in
plain runs, and six of those at a site with many rows, 79 to 87 s after its start. They are on 7fb57d9 and f53fd96 too, where no
short deadline happened to fall into one. Seed 10 starves the peers at just that age. That fits a full collection of about 0.12 s on a
thirteenth of a core, perhaps one that `OldGarbage` asks for. That was a guess: these runs kept no log of the JVM's pauses.
Outside starvation, no reply in them was more than 0.45 s after its deadline.

### Putting off the collection

Seed 10 was run once more on the unchanged peer, with `-Xlog:gc,safepoint`. `OldGarbage` asked for a full collection at two
large sites, 78 and 106 s after their start. They took 264 and 275 ms. One ended 0.7 s before the starved spell, and the other
1.9 s after it, so that run passed. Starvation slows a thread about sevenfold, which would give the 1.8 s seen.
**So the cause is inferred, and was not caught in the act.**

Since b7b337d `OldGarbage` first spins for 40 ms of processor time. If that takes over three times as long, it puts the
collection off. There are limits. After 128 MB more it collects anyway. The JVM's own collections are not put off. And a peer
that gets no processor is still late.

| run | full collections in the spell | longest pause in it | latest reply in it, after its deadline | latest outside it |
| --- | --- | --- | --- | --- |
| seed 10, e2602bf | none | 574 ms | 0.55 s | 0.41 s |
| seed 10, b7b337d | none | 265 ms | 0.85 s | 0.40 s |
| seed 22, b7b337d | none | 379 ms | 0.88 s | 0.54 s |
| seed 23, heavy, b7b337d, unfinished | none | 279 ms | 0.24 s | not measured to the end |

Those pauses were all for young collections. The peer does not log that it puts a collection off, but the heap shows it.

- **In seed 10 the fix acted.** A collection is due above 256 MB, and `OldGarbage` looks every 2 s. One large site held 244 to
  285 MB through the spell, was above the mark for most of it, and did not collect. Another crossed the mark again and
  again, and collected 0.4 s after the spell, in 220 ms.
- **Seed 22 says nothing about it.** No heap was above 171 MB in the spell.
- In seed 23 one site passed its mark of about 356 MB in the spell. It collected 6.7 s after it, at 449 MB.

The margin is thin. With no full collection at all, replies still used 0.88 s of the second that is allowed.
Both causes were [measured later](collectors.md): the collection was caught in the act, and half of the second went on our own timers.

## A review of changed tests

| change | verdict | done |
| --- | --- | --- |
| The simulator lets an expelled asker get a 422 | Justified, but it allowed any message | Only "not signed by a member" is allowed |
| A site cut from a quarter of the others is unhealthy | The reason was sites cut from nearly everyone, so a quarter excused too much | Now half. 2,000 seeds pass; 600 passed with no allowance at all |
| The simulator's overload tried 50, 200 and 400 analysts, not 25, 50, 100 and 200 | It could miss a peak at 25 or 100 | It tries all five, and passes |
| The real overload drill floods again if it beat its best rate | Justified, and stricter on the rate. But slow misses in the earlier floods were forgotten | Every flood's misses count |
| `IngestBenchmark` uses both compilers | The same assertion on an easier setup. Fair, as `muster peer` runs that way, and [the miss is recorded](real-logs.md) | Nothing |
| The sole founder's test got the links' hello | Fair: real links have one, and no assertion changed | Nothing |
| `HostileMemberIT` got a fourth site, and its insider went offline for a restart | The fourth site is needed. Going offline [hid a bug](mute-members.md) | Fixed; the insider stays online. A second reader found the test at least as strict as its first form: no assertion is gone, one looks in fewer places for the text that it demands, and there is now a time limit |
| Two least durations in `NettyTransportTest` fell by 10 ms | Fair: the same commit let a burst run 15 ms ahead of the rate | Nothing |
| The SQL fuzzer allows 1e-9 in a column of averages and the like, also where PostgreSQL gives a whole number | Fair: that is the promised tolerance, and counts and sums stay exact | Nothing |
| `FanInCollapse` strikes only at frames of the question being asked (74b7ad2) | As strict. No assertion or limit changed, and a stale frame can no longer use up a blow. At 100 sites, seeds 1 and 3, both forms list the same kinds of step, 86 steps in all; seed 1 has the same trace. Neither form strikes at a promise, a convoy or a relayed frame | Nothing |
| The soak's rule, `Gauge`, after its first hour failed | Not loosened. Since its first commit one gauge has been renamed, and no limit, load or measurement has changed | Nothing |

The real overload drill was then run once, on ee0b7f4, niced, on four cores that other work also used.
**It failed**: 25.4 of 33.1 answers a second went on, and 384 of 4,341 misses were not a prompt 429.
There was one flood, so the drill would have failed without the change too. All 2,833 answers were
exact. The causes and the fix are in [admission.md](admission.md).

## A second review

Every change to a test, a drill or the simulator from 7fb57d9 to e02778a was read by someone who wrote none of them. No
test or assertion was removed. Most are renames, moves and new cases. These are the rest.

| change | verdict |
| --- | --- |
| `FanInCollapse` gives a keeper's two steps five tries for each site, not 50, after it failed on seed 3 (4048cad) | A limit was raised, but on the search for a place to strike, and not on the system. Every blow must still land, and every extra question must be answered over all healthy sites. As strict. At 100 sites, seeds 1 and 3 struck 86 steps each on 7fb57d9, and 86 and 88 on 6b36256 |
| It tells frames apart by precedence (4048cad) | Needed, since the order of queues changed. The counts above show that no step was lost |
| The simulator's queues go by precedence | Fair: the real engine and links use the same function. No cost changed |
| Simulated TCP backs off without a cap (c7fd078) | Stricter |
| Top talkers are back in `LostCustodianTest`, with 300 ms added to each job (0c759fa) | The assertions are those of the other cases, which are unchanged. The delay makes a deputy necessary. Top talkers without it are still not tested there |
| The injector waits for a child with `waitFor` (25fd1c5), and can stall one that has no pid file yet (945fc9c) | As strict, and stricter: a stall that was skipped now lands. No schedule, seed or limit changed |
| The overload drill prints what CPU it got | It judges as before |
| Thin links are dealt evenly to 6, 11, 16 … machines (b4a3c16) | That is kinder for those counts, but it is what was meant, and the affected runs are named. Other counts are unchanged |
| `DeliberateBugsTest` and `checks/paths.py` follow moved classes | The same bugs and the same methods |
| Read later: the churn drill writes a joiner's files before its clock starts (ab39804) | Fair. The seed, the schedule and the limit of 15 s are unchanged. Only the injector's own writing of files leaves the clock, though a joiner gains those seconds |

## A third review

Every change to a test, a drill or the simulator from 23b84df to 790fa76 was read by someone who wrote none of them. No
test or assertion was removed, and no limit, seed, timing or workload changed. Most are renames and new cases. These are the rest.

| change | verdict |
| --- | --- |
| Two cases in `regressions.test` expect more exact messages | As strict: both must still fail |
| `ShellIT` gives tmux a shell | Fair: no assertion changed |
| `Fleet.machineOf` has a new formula | The same machine for each of 3,000 processes, on 1 to 199 machines |
| `Dice` uses the shared `SplitMix` | The same numbers |
| Simulated links say when TCP is backing off | Fair: real links read that from the kernel. No delay or cost changed |

## A fourth review

From 790fa76 to c83d26b the root learned to wait for its own cell's wider seal. Someone who wrote none of that read it. No
existing test or check changed, except that the tests' heap is now capped at 2 GB.

- The wait changes when a manifest is chosen, and not how it is counted. It ends after 2 s, or when the root must choose.
- Its clock starts once for each root, so a second cut later in the same question is not waited for.
- The new test in `PartitionsTest` can fail. With the `Root` of 790fa76, all four cases do: 36 of 550 answers lack two to nine sites.
  On c83d26b none lacks any. The test allowed one, and now allows none.
- Seed 10, and seed 1 with `--heals`, gave 7% and 11% fewer answers than on 790fa76. That is one run each on a shared machine, so it
  does not show whether the wait is the cause.

## Plans that keep rows at home

No outside check had reached a leased filter, a masked site or the sketch of heavy groups, because the pact of `checks/run` is too small and masks nothing.
`checks/plans` was written for them, by someone who wrote none of that code. It found no wrong answer.

| commit, seed | answers | in several passes | with a site lost between passes | under a filter, at least | failed proofs of a filter | deltas |
| --- | --- | --- | --- | --- | --- | --- |
| 7f206f44, 1 | 1,324 | 299 | 27 | 262 | 78 | 12 |
| 741a0129, 2 | 1,430 | 331 | 27 | 243 | 82 | 105 |

- **The first run failed, by the judge's mistake.** It compared rows in order wherever the SQL had a `LIMIT`, even in a subquery, and so rejected 45 of 46 answers
  to one question. Compared without order, the same 46 recorded answers are right. No older question is judged differently.
- **The check can fail.** In one build we removed the proofs of the filter, of own hosts and of the sketch. A short run then had 95 wrong answers in 537, with each kind of plan
  among them. Only one was seen for own hosts, so the forged pseudonyms are now those of the large sites. Bursts of one heavy question were added to get more deltas.
- One question with a deadline of 6 s was refused with 20 of 30 sites `late`, while three were paused for 4 s. The rule excuses that, and its cause was not found.
- `checks/run --heavy` also passed on 741a0129, with 1,427 answers.

## A fifth review

These fault tests were changed after ba52707 by the authors of the code that they test. Someone who wrote none of it compared them with their earlier forms.

| test | verdict |
| --- | --- |
| `LostAggregatorTest` | **Weaker.** A whole cell that was lost with its reducer used to cost no site, in two rounds. It now costs that cell's sites, and up to three rounds. With a limit of two, all four cases fail. The other cases also pass without their added delay |
| `CellsTest` | **Weaker.** The limits on a peer's links were 100 on average and 170 at most. They are now 140 and 300, and the figures are 133 and 280. The old limits hold only without the links to partner slots |
| `SurgeTest` | The limits and the load of `ConvoysTest`. But it strikes the cell of the busiest site, which is not the one that sends most deltas, so nothing ensures that it strikes a receiver of deltas. Aimed at that sender's cell, it also passes |
| `VanishedSitesTest` | Wider, but its seed and phases changed. Its first form also passes |
| `FloodRuleTest` | It has every limit of `CrowdTest` again. The questions behind a cut moved to `AdmissionTest`, where they come for 30 s instead of 60. `BacklogsTest` was deleted |
| `PlanFuzzer` | Fair. The engine no longer gets plans that `PlanChecker` rejects, and peers make that check too. So it would not notice how the engine fails on those |
| `UpgradeIT` | Stricter: the upgraded peers now really run without the test hooks |
| `JoiningIT`, `ManyMachinesIT`, `checks/lists --faults` | As strict |

## 3,000 sites on one machine, under harsh faults

An independent checker, which compares rows with PostgreSQL's, passed twice on 60 sites. **It failed on 3,000**, at de449547, with 50 sites to a process on 32 cores.
Within a minute it paused 250 sites, killed 200, cut off 150, and wiped, set back or stopped 150 more, while every site took in logs.

None of its 24 questions got an answer, though 15 were owed one, and seven replies came late. In the six minutes after the faults, two processes did not get ready again, and no answer covered all living sites.
The machine's load average stayed near 1,000, and the checker itself was held up for 29 s. It found no wrong row or manifest, but had just one answer to look at.

A site has a hundredth of a core there. We did not find what kept the machine full once the faults had ended, or whether 3acf31bf does better.
