# An independent check of 86 promises

Someone who wrote none of the code listed what the specification and the documents of f9e5d496 promise, and wrote a check for 55 of
those 86 promises. It shares no code with Muster, and is not part of this repository. It runs 34 real processes, each with a file system of
its own, so that a kill can be a loss of power. It records what clients send and get back while sites are killed, paused, starved, cut off,
expelled, and given full, empty or older disks and wrong clocks. Then it compares every answer with PostgreSQL's over the same snapshots.
Last, it forges 31 breaches in the record, and fails unless it catches each. It caught every forgery in every run below.

These are its runs during and after the fixes for the review of f9e5d496. [outside-check.md](outside-check.md) has the runs of the project's own check.

## Every run

Odd seeds emulate a wide-area network, and have two sites on the previous plan version. Even seeds run the released program.
The pact had eight cores of 32, and other work used them too. *Load* is the machine's load average during the run.

| commit | seed | load | answers, all exact | refusals | batches | starts, losses of power, lost disks | promises that held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3726505b, before the witnesses' quorum | 101 | not recorded; out of memory from 290 s on | 913 | 182 | 4,994 | 140, 55, 13 | 53 | **two**: [an older disk was counted](#an-older-disk-was-counted), and [12 replies were late](#late-replies) |
| 8ecad0dd | 4177 | 26 to 96 | 890 | 372 | 6,015 | 116, 15, 14 | 54 | **one**: [a burst left out 5.7% of the sites](#a-burst-leaves-out-too-many-sites) |
| d09c2389 | 862 | 39 to 98 | 1,005 | 267 | 6,841 | 132, 53, 14 | 53 | **one**: the same, with 5.9% |
| 8938341f | 2959 | 77 to 125 | 963 | 359 | 5,749 | 127, 56, 12 | 55 | none. The pact could carry its burst, which is no sign of a fix |

An even seed cannot exercise the promise about adjacent releases. Most refusals say that too few sites were reached for the question's terms.

### On cores of its own

From here on the pact had eight cores that nothing else used.

| commit | seed | answers, all exact | batches | starts | its burst: answers and 429s | promises that held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 8d8cf206 | 7412 | the count was not kept | | | | 54 | none |
| cb597307 | 5381 | 889 | 6,317 | 124 | 116, 83 | 53 | **two**: [a reply was late](bugs/starting-peer-replied-late.md), and [a site declined](#a-site-declined-as-its-power-failed) |
| cb597307 | 9046 | 905 | 6,539 | 131 | 130, 70 | 54 | none |
| between a7edb4e0 and a27610ec | 3307, 6628 | | | | | | **the pact never became ready**, [because of a fix](bugs/contacts-let-a-wiped-founder-vote.md) |
| 945a61cd | 3307 | 924 | 6,080 | 133 | 150, 42 | 55 | none |
| 945a61cd | 6628 | 841 | 6,907 | 131 | 59, 140 | 54 | none |
| 04c164d5 | 8147 | 870 | 6,101 | 128 | | 55 | none |
| 04c164d5 | 6628 | 859 | 6,876 | 120 | | 54 | none |
| a trial merge of the anchor and the store's checksums, on shared cores | 2713 | 656 | 6,097 | 115 | | 55 | none |
| 05121071 | 4862 | 823 | 6,886 | 124 | | 54 | none |
| 29cbc3e3, on shared cores | 5519 | 841 | 5,825 | 117 | | 55 | none |
| 3f012d34, on shared cores | 7730 | 806 | 6,544 | 135 | | 54 | none |
| 3c3d73b1, on five cores | 6841 | 345 | | | | 54 | none |
| adfba3ea | 2381 | 847 | 6,032 | 125 | | 55 | none |
| adfba3ea | 5046 | 811 | 6,504 | 128 | | 54 | none |
| adfba3ea | 9173 | 1,063 | 7,388 | 126 | | 49 | **six**, because [the check left a site cut off](#the-check-left-a-site-cut-off) |
| adfba3ea | 3858 | 887 | 6,329 | 128 | | 54 | none |
| 8c31cc26, the last change to the program | 9173 | 892 | 5,899 | 128 | | 55 | none |

[Another entry](the-86-promises.md) gives the state of each promise after these runs.

A tester with a load and a checker of their own compared 976 more answers on cb597307, and all were exact. That load had wiped and restored disks, new keys, expulsions, 72 split cells
and 5 GB of spills. One of its three runs failed, for a 422 at a site that had just resigned, and one at a site that had been expelled; the documents name only the second.
By reading the code, that tester also found two ways to leave a ready member unnamed, which the check had never met.

On 04c164d5 another tester compared 1,760 answers under kills, pauses, power cuts, frozen and full disks, lost machines and bad links, and all were exact. In one run a peer [ended by itself](bugs/peer-aborted-without-descriptors.md).
A second independent check passed on seed 9914. On seed 7351 it **failed** its rule on deadlines, when the whole machine stood still; that seed was not run again. It passed on seed 6173 at 3f012d34.

On 3c3d73b1 a third tester compared 1,302 answers in pacts of 16 to 83 sites, with split cells and 1 GB of spills, and all were exact. By reading, that tester found [a way to lose answers](bugs/newcomers-vouched-for-each-other.md).
A fourth sent 132 ruinous questions and 287 signed plans to peers with 3g. None died or passed its memory, and all batches were stored. Four questions [ran far past their deadlines](bugs/binding-parameters-had-no-deadline.md), which has been fixed.
A fifth, on the PostgreSQL catalogue, kept to its documented 6 s but ignored a shorter `statement_timeout`.

### Further episodes

The check lacks some kinds of request and fault that were behind known bugs. These runs have the same pact and judge, and these episodes instead:

- two sites' file systems are frozen for 15 s;
- founders lose their disks behind a cut;
- eight sites restart while ten are down, and a disk goes back in time while up to fourteen other sites lose power;
- a site restarts with a clock that is 400 days slow;
- strangers hold 400 connections and pipeline requests, beside bodies of 30 MB;
- six ruinous questions come at once, and so do three large answers of up to 59,000 rows;
- analysts also ask a correlated `EXISTS` as a value, a measure that is read twice, `LIKE`, and a question with a no-break space.

| commit | seed | load | answers, all exact | refusals | batches | starts, losses of power, lost disks | promises that held | broken |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4570101b | 5320 | 55 to 161 | 581 | 193 | 4,746 | 110, 27, 3 | 48 | none |
| ff0ff7ea | 6091 | 95 to 136 | 478 | 271 | 3,698 | 109, 59, 2 | 48 | **one**: [2 of 124 owed questions were refused](#refusals-beside-a-frozen-disk) |
| 66f5d37d, with the fix for stalled disks | 6091, only frozen disks and large answers | 64 to 93 | 457 | 29 | 2,608 | 35, 4, 0 | 43 | **one**, [by the episode's own mistake](#a-question-that-was-too-large) |

The rows of the ruinous questions were not compared. Each got its reply in time, and no peer ended.

### Followed files

Six sites followed logs of numbered lines, which were renamed, compressed and replaced by copies, while their peers were killed, paused, and
given full disks and losses of power. Every answer had to count each site's first lines once each, and the last answer all of them.

| commit | seed | load | lines | changes of file | faults | verdict |
| --- | --- | --- | --- | --- | --- | --- |
| 8ecad0dd | 31 | 66 to 86 | 93,248 | 190 | 24 | held |
| ff0ff7ea | 32 | 100 to 136 | 74,567 | 138 | 25 | held |

### A second check

Another independent check knows Muster only by its API. It runs 60 processes and eight analysts for two minutes of faults.

| commit | seed | load | answers | compared with PostgreSQL | verdict |
| --- | --- | --- | --- | --- | --- |
| 317e61d2 | 733 | 80 to 185 | 734 of 735 questions | 204 | all seven of its checks held |
| cb597307 | 1290 | cores of its own | 485 of 487 questions | 204 | all seven held |
| between a7edb4e0 and a27610ec | 4455 | mostly cores of its own | 512 of 512 questions | 204 | all seven held |
| adfba3ea | 2817 | about 90 | 1,311 of 1,313 questions | 204 | all seven held |
| adfba3ea | 6590 | about 100 | 1,387 of 1,390 questions | 204 | all seven held |

### The review's own scripts

Most bugs of the review came with a script. The 27 for wrong answers passed on 8349419e. Of the other 81, 77 passed on 67a9c0ce. Two of the rest showed new bugs, in
[the store's functions](bugs/functions-were-added-again-for-each-connection.md) and in [relays](bugs/relay-was-taken-for-a-healed-cut.md). One showed what is left of
[the burst's bug](bugs/burst-on-an-idle-pact-got-no-429.md), and one could not set up, because a site was slow to start.

On adfba3ea, 107 of all 108 passed. The other imitates a torn write by damaging a batch that had been acknowledged. The peer now reports that loss, so the script gives no verdict. `TornLogIT` takes its place.

### After ingest, the store and founding were rebuilt

An independent tester ran these, several at a time, on seven to thirteen busy cores.

| check | commit | result |
| --- | --- | --- |
| The promises, seed 40817 | 0ab78cbe | 54 held and none broke: 651 answers compared, 50 losses of power, 11 lost disks. All 31 forgeries were caught |
| The promises, seed 62354 | 049e5ec4 | 54 held and none broke: 883 answers compared, 54 losses of power, 12 lost disks. All 31 forgeries were caught |
| 21 inputs, 10 mismatches and 3 stress scripts of the review of 3acf31bf | 5995f0d0 | 33 passed, and one gave no verdict |
| 77 scripts of the review of f9e5d496 | 5995f0d0 | 75 passed, among them all 36 of lost data. One showed [the burst's bug](bugs/burst-on-an-idle-pact-got-no-429.md). `fan-in-collapse` outran its ten minutes on one core, and its four seeds passed in four minutes on 049e5ec4 |
| A rolling upgrade of ten sites from 3acf31bf | 0ab78cbe | 904 answers were exact, and no batch or ID was lost. **The drill fails its check of coverage** |
| `checks/limits` | 5995f0d0 | 308 of 310 expectations held, with the new parts on withdrawals, held records and gaps |

- **The upgrade.** An upgraded asker names every site of 3acf31bf as `outdated`, so 109 questions were refused until enough sites had moved.
  3acf31bf cannot open the new state folder, so the drill was given `--one-way`.
- **The script without a verdict** asks one `count(*)` of three peers after a full disk, and got a refusal with all three `late`. It kept no logs. In two runs with logs, that first question took 7 and 8 s
  on the overloaded cores, where a peer needed half a minute to be founded and start, and the answer had its gap. So starvation is the likely cause, but is not proved.
- **In `checks/limits`**, two of eight batches of 63 MB got no reply. Side by side on those cores, eight took 60.4 s of CPU on 3acf31bf and 61.6 s on 049e5ec4, one after another, and the client waits 60 s.
  The other expectation was outdated: it wanted the limit on size to hide a record that came later. It now demands all ten records.

## What broke

### An older disk was counted

In seed 101, two sites that had lost acknowledged batches were covered 28 times before the loss was accepted. They had started while their
witnesses were cut off. That is [a known bug](bugs/older-disk-counted-without-its-batches.md), which that commit had no fix for. It has not shown in any run with the fix.

### Late replies

In seed 101, twelve replies came 74 to 306 s after their deadlines. Another program had taken all of the machine's memory from 290 s on. All twelve
questions were sent at 296 s or later, and the check itself stood still four times in that spell, for 41 to 63 s. So the run says nothing about that promise after 290 s.
No reply was late before then, or in any other run.

### A burst leaves out too many sites

Two hundred questions come at once to an idle pact, with deadlines of 20 s. None got a 429, and nearly all were answered. But the answers
that came after 14 s or more left out healthy sites as `late`, and over the burst that was more than the 5% that [promises.md](../docs/promises.md) allows.
The busy machine made the burst too large for the pact. The fault is still Muster's, which should have turned the excess away. It is another form of
[the burst that gets no 429](bugs/burst-on-an-idle-pact-got-no-429.md), which those commits had no fix for.

### Refusals beside a frozen disk

In seed 6091, two healthy sites had a question refused at its deadline, with all 29 sound sites reached, while two other sites' disks were frozen.
Nearly a third of the cores was idle. Those are the signs of [a root whose disk has stalled](bugs/stalled-disk-failed-its-cells-questions.md), which that commit had no fix for.
The cause is inferred, since a refusal does not name its root. With the fix, and six more freezes, no owed question was refused without an excuse. Four were excused as slow, on busy cores.

### A question that was too large

In the last run, three questions got a 422 for having over 100,000 rows, and the judge took them for sound ones. They were asked at a site whose clock was two hours slow,
so their window reached back to older logs. The recorded batches have 155,406 rows in that window, against 60,246 by the right clock. So the 422 was right, and the episode was wrong to ask there.

### A site declined as its power failed

In seed 5381, one of 900 replies named a site without a policy as `declined`. That site's log has an I/O error of its audit log at the moment of a loss of power. The check imitates one
by shutting the file system down and killing the peer, and a site that cannot write its audit log [must decline](bugs/audit-log-lost-in-power-cut.md).
So the peer seems to have got a question between the two steps. That is inferred from the times, and was not reproduced.

### The check left a site cut off

In the first run of seed 9173, two threads of the check changed its list of cuts at once, and one of them failed. Its cut of one site was never lifted, but was recorded as over, so the judge took that site for sound.
All 16 breaches concern that site. An independent reader judged the record again with the cut in it. Nine breaches went, and the other seven are right reports that the site was missing at the end.
Every answer was exact. The same seed was then run again with the check unchanged, which did not meet that race.

## After the engine became kernels

An independent tester ran seed 73519 once, at 6a08b9c0. Its four cores were never idle, since the suite and the fuzzers below shared them, so only 184 of 1,795 questions were answered.
All of those were exact. 48 promises held, three broke, and 30 of 30 forgeries were caught. The promises on acknowledged batches after a loss of power, on catching up and on the audit log were not exercised.

| broken | cause |
| --- | --- |
| Nine of 1,411 replies came over a second after the deadline | Taken to be starvation, which a quiet run has yet to confirm. Seven were of starting peers |
| Three owed questions were refused | Starvation, which the check would have excused, but for [a wrong reason](bugs/refusal-called-relayed-sites-unreachable.md) |
| 34 of 114 answers lacked the warning `masked` | The check wants it for every read of an address, and it now comes only with a comparison. Five only show addresses. The other 29 group or count them across sites, where masking can split a host in two |

No wrong row was found in these ways either:

| way | questions that agreed |
| --- | --- |
| Four real peers against PostgreSQL, at 6a08b9c0 and 7bd47efa, with up to 466,000 records: windows cut at microseconds, late rows, erasures, withdrawals, changed blocklists and networks, NULLs, IPv6, counters up to 2^63, a flood, and ingest throughout | 1,455. None of those, nor of 1,407 more in a stream, read a snapshot without an acknowledged batch |
| `DifferentialTest`, from seed 735190, stopped in its last part | 6,000 |
| The same from seed 835190, on an engine whose slices, ranges and minutes were cut to between 4 and 16 rows, so that small logs reach the paths of large ones | 3,000 |
| On that engine, `EnginesAgreeTest` with seeds 83519 to 83521, `HintsTest` and `RewritesTest` | 653 passes, 925 questions, and one pact |
| `EnginesAgreeTest` on the real engine, with seed 73519 | 223 passes |

Five more questions to the real peers failed at the stated limit of 38 digits. Six were answered where PostgreSQL overflows, in a sum that they only counted.

## A real upgrade, and the reviews' scripts again

An independent tester ran these on five to nine cores of a busy machine.

| check | commit | result |
| --- | --- | --- |
| `checks/upgrade-from` 3acf31bf, seed 1 | 71595edc | 2,844 answers were exact, 1,551 of them over sites of both builds. No batch, member or ID was lost |
| The same, seed 2 | d1c81e43 | Likewise, with 2,649 and 1,426 |
| The referee, with 60 sites in 30 processes, seeds 838228 and 322594 | 3d56139e, d1c81e43 | All seven checks held, with 204 answers compared each time |
| 75 scripts of the review of f9e5d496 | 6e19aa24 | 74 passed, and one could not be set up |
| Its other 32 | 3d56139e, d1c81e43 | All passed, twice |
| 31 inputs and 14 mismatches of the review of 3acf31bf | 3d56139e, d1c81e43 | All passed, twice |
| Its 3 stress scripts | 3d56139e | None could be set up |
| The demo, from a clean clone | 1c2da1f7 | It ran to its end |
| The tarball, by the first part of the guide, with the checkout moved away | d1c81e43 | Every command ran |

- **An upgrade costs answers.** An upgraded asker calls every site of 3acf31bf `outdated`. In seed 1, 346 of 7,192 questions were refused with no other reason.
- **The script that could not be set up** patches a peer to make it hostile, and the patched lines have moved to another class. With the patch moved too, it passed.
- **The stress scripts never [open their pact](founding.md).** With that one call added, all three passed on d1c81e43.
- **Four more runs gave no verdict while other pacts shared their cores.** In three, peers were not ready in time. In the stress script for the limit on size, both sites were `late`.
  Each passed later with more of the cores, so starvation is the likely cause, but is not proved.

## What held, at a cost

- With ten of 31 sites down, 3 of 16 restarted sites were not ready within 30 s, although their disks were whole. They named the members whose word they awaited.
- In the first three runs, 8 to 10% of the small batches took 0.9 s or more to be acknowledged, before the witnesses' quorum as after it.
  The check does not insist that the loss of such a batch is noticed.
- A peer whose own disk was frozen refused most questions that ended before it thawed. The rule for owed answers excuses that.

## What these runs do not show

- **The runs on shared cores say little about slowness.** The pact's cores were idle for only 9 to 14% of the time, and the check excuses slowness while less than a quarter is idle. So
  the promises that a question is answered, and that it covers the healthy sites, were held mainly against sites that were wrongly called unreachable.
- No run of the first check counted spilled rows, and only one a split cell. None had a hostile member, a damaged store, retention by size, or more than 61 sites.
- The other 31 promises were not exercised, apart from followed files and ruinous questions.
