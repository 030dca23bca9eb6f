# Notes at a fixed cost

## The problem

A site tells its eight [witnesses](witnesses.md) of each batch, and real collectors commit once a second. On quick disks that took 17 frames. On disks of 0.4 s it took 200, because five things turned lateness into work:

1. A note without a quorum after 0.4 s went to 24 spares, every time, and witnesses were asked to pass it on.
2. Each batch made new calls beside the open ones. Each call was probed, cancelled after 3 s, and made again.
3. Any new connection caused a round of notes, which every contribution awaited.
4. A witness that was suspected was replaced by a round of its own, and every holder passed an absent site's note to seven others that had it.
5. A site that started asked each doubtful witness four times a second, and a witness that started drew a whole round from each of its sites.

`NotePace` damped some of that by guessing how late the next note would be. It is gone.

## What was done

Four of these rules narrowed what 0.3.0 had noticed, and have been undone: those for [resting spares](bugs/resting-spares-were-not-told.md), [passing notes on](bugs/silent-witness-was-not-passed-the-note.md), [new connections](bugs/most-new-connections-were-overlooked.md) and [absent witnesses](bugs/idle-site-kept-absent-witnesses.md).

| rule | where |
| --- | --- |
| A member has one call outstanding. The newest note waits for its reply, and counts for all earlier ones | `NoteLines`, `Announcements` |
| After 0.5 s without a quorum, the spares are told. One that would put the write off says that it is resting, and is told only of notes that have had no quorum for 5 s | `Spares` |
| Before a batch is confirmed, a note that still waits for a witness's reply leaves as a notice | `NoteLines.hurry` |
| A witness whose *machine* does not acknowledge is sent the note through another witness, as a relayed notice. A slow disk never causes that | `Announcements.goRoundCuts` |
| A new connection delays only the rows that would leave by it. One to a witness delays all | `Overtaking` |
| Other witnesses are named by a note that goes anyway, unless four are away. Until then a substitute is sent the present note | `Announcer` |
| For two minutes, a note is not passed to the witnesses that it names, unless they have been away | `HandOver` |
| A doubtful witness replies when it has news. One that starts is told alone | `Witness`, `WitnessInquiry` |
| Amid questions, a collector's batches wait 250 ms for one another, and share a note | `Announcer.announceForQuestion` |
| Questions read the oldest snapshot that is noted and under a second old | `Pins` |
| The contributions of one snapshot share one second of waiting | `Recovery.whenNoted` |

## What each gains

### One outstanding, and spares in turn

48 simulated sites, with the old probing of calls on both sides. These are the first version's numbers, in which slow spares took turns: see [the second reading](#what-a-second-reading-found). They are all frames for each acknowledged batch, idle upkeep included: in the first minute of slow disks, and then in the second. One seed.

| a write takes | a batch a second: before | after | a batch in 10 s: before | after |
| --- | --- | --- | --- | --- |
| 7 ms | 17, 17 | 16.5, 16.4 | 28, 27 | 23, 24 |
| 0.2 s | 38, 36 | 18, 18 | 48, 53 | 24, 25 |
| 0.3 s | 97, 98 | 21, 20 | 142, 133 | 27, 28 |
| 0.4 s | 194, 202 | 19, 18 | 185, 190 | 36, 28 |
| 0.7 s | 56, 49 | 15, 14 | 229, 232 | 38, 30 |
| 1.5 s | 62, 51 | 13, 10 | 120, 65 | 58, 43 |
| 4 s | 60, 42 | 9, 4 | 128, 45 | 67, 26 |

Writes stayed as they were: 8.2 and 10 for a batch on quick disks, and fewer on slow ones. The two rules were not measured apart.

**A rise of a fifth at most holds for a batch a second, once the spares are known. It does not hold for rare batches.** There the one spare's turn adds an eighth by itself, each site tells all 24 once, and calls of over 1.5 s were probed.

### The rest, counted in `RecoveryTest`

| change | before, by the code | after |
| --- | --- | --- |
| Three batches within 100 ms, at 20 questions a second | 3 rounds | 1 |
| A second batch during the first one's round trip | the next question waits for another round trip | none waits |
| Each contribution while five witnesses hang | waits 1 s | those of a snapshot's first second wait for its rest |
| A new connection to a member that is no witness | 16 frames, and all contributions wait | nothing, unless that member reads rows before the next note |
| One of 48 sites is down for 30 s | a round and eight writes for each site that it witnesses, and about 50 passes | one call and one write for each such site |
| A witness starts | 16 frames for each of its sites | 2 |
| A witness stays doubtful for a minute | about 200 calls | 2 |

The model of a site in the simulator had always read the noted snapshot. The store did not, so the simulator hid that wait.

## What it costs

- **A resting spare does not hold a note in memory for its first five seconds.** The eight witnesses do. So a batch that was acknowledged as unnoted leaves no trace outside its site if, within those seconds, every spare is resting and the site and all its witnesses crash. Closing that takes 24 frames a batch on slow disks, where the budget is 19 in all.
- A note that meets an outstanding one waits for two round trips.
- A collector's batch that no question reads now has replies and syncs: 16 frames and eight saves in ten seconds, for 8 frames and lazy saves.
- Amid questions, an answer lacks a collector's last 250 ms more often. The bound of a second stands.
- An idle site can name up to three absent witnesses for a minute. Their substitutes hold its note, but are no part of a quorum, so if it restarts then, one more absence makes it wait.
- A machine that was set back with its memory is no longer caught by a connection that has nothing to do with the question. It is caught by the one that the rows would take, by any to a witness, by the next note, and by its clock.

## What failed

- **Spares that always write at once.** With one call outstanding, their wait for a write that is needed anyway looked needless. Without it, disks of 0.3 s took 4,126 writes for 288 batches, where the test allows 3,456: at the onset every site tells 24, and only the spare knows its own disk. That rule stays, in `NotebookFile`.
- **Probing every note's call alike.** Disks of 4 s drew 19,603 renewals in two minutes, where the test allows 576. A member whose last write took over 3 s is now probed seldom.
- **Spares for every late note.** An idle site's repeat has a new edition, and so needs a write. On slow disks that told 24 spares of nothing new, and notes rose from 1,931 to 3,120. A repeat now has no spares.
- **Calling a spare helpful if it beats the quorum** (reasoned). With disks of 4 s the quorum takes up to 12 s, so slow spares would stay helpful.
- **Taking a frame on any old connection as proof that the machine was not set back** (reasoned). A connection between two sites on that machine survives.
- **Handing notes over only after two minutes** (reasoned). Witnesses can be expelled or wiped one by one within that time, as two tests do.

## What a second reading found

Each case was tried in `RecoveryTest`, on the first version and on the code before it. The older code passed them all.

| case | the first version | the cure |
| --- | --- | --- |
| All disks are slow, half of the spares recover, and the witnesses hang | the recovered spares took turns, and missed acknowledged batches | spares say when they rest, and when they no longer do |
| The witnesses hang, and the spares stay slow | spares were told after 10 s | after 5 s, which is when they would have written |
| Witnesses take 4 s. A second batch is acknowledged or counted, and the machine is set back | **the rollback was hidden**: the note had never left the site | it leaves as a notice 20 ms before its waiters give up |
| Four witnesses are slow, and the four that noted a batch lose their disks | the same, for a batch that was acknowledged as noted | it also leaves when it reaches its quorum |
| Three witnesses of an idle site lose their disks, and the other five 20 s later | **the rollback was hidden**: nobody else had the note | a substitute is sent it within 2 s |
| Contributions share a second of waiting that began before their batch was marked | rows left before the mark was on the disk | a new mark starts the second again |

One more fault cost only frames. A link with rows in flight is not acknowledged in full, and passed for a cut one. Once the simulator modelled that, slow disks drew 5,687 relayed frames in `DiskBudgetsTest`, which then failed. A cut now also takes silence, or a retransmission.

These were harmless:

- **The signature that is skipped.** A note is filed under the name that the link proves, so a site can spoil only its own, as it always could with generation 0. A passed note is still verified.
- **Replies to a collector's notes.** They replace a notice and a lazy save by a call and a sync.
- **Counting a batch in an answer after a second without a quorum.** That was so before, and the manual had left it out.
- **Reading the noted snapshot.** `Pins` drops every head below the confirmed sequence, which is raised before a batch is acknowledged and read when the scan begins. This was read, not tried.
- **A call that is lost with its connection.** It seemed to block its line, but calls are put again on a new connection.

### The options for spares

These are frames in a minute of `DiskBudgetsTest` with disks of 0.7 s: 40 sites, 2,400 batches and 300 questions. The test allowed 137,342. Spares in turn took 137,074, of which 35,096 were notes and their replies.

| design | all frames | notes |
| --- | --- | --- |
| A notice of each batch to each spare, as before (counted) | | 57,600 more |
| Spares say that they rest, and still take turns. Waiting notes leave 0.8 s after they were made | 145,639 | 43,689 |
| No turns, and 0.98 s | 138,247 | 36,607 |
| No turns, and 0.98 s after somebody began to wait: **chosen** | 131,983 | 30,080 |

A spare could also hold its reply until it is quick again, which needs no new field. But 24 calls for each site would then be open all the time, and be renewed (reasoned).

When a client waits for every batch, the cures cost this much. These are all frames for a batch at 48 sites, in the first and the second minute, on one seed. A batch a second stays near its cost on quick disks. Rare batches cost more, since their spares wake in between.

| a write takes | a batch a second: in turn | now | a batch in 10 s: in turn | now |
| --- | --- | --- | --- | --- |
| 7 ms | 16, 16 | 16, 16 | 20, 22 | 20, 22 |
| 0.3 s | 22, 20 | 21, 20 | 25, 23 | 28, 26 |
| 0.4 s | 19, 18 | 17, 17 | 33, 24 | 40, 33 |
| 0.7 s | 15, 14 | 15, 15 | 33, 27 | 41, 44 |
| 1.5 s | 10, 9 | 16, 15 | 43, 35 | 48, 43 |
| 4 s | 6, 4 | 15, 14 | 38, 24 | 54, 45 |
## Where the rest goes

Nine real peers, one to a process, on three cores of a machine at a load of 45. The disk is virtual, with ext4 and no journal. Clients sent two batches a second to each site. These are CPU ms and wakings for a batch in the whole pact, in two runs, after 30 s of warming:

| thread | ms | wakings |
| --- | --- | --- |
| loops: 16 frames, and idle upkeep | 12.9, 12.6 | 26, 23 |
| store | 6.3, 6.2 | 7.5 |
| commits: 9.1 saves | 5.3, 5.8 | 34 |
| tripwires | 3.7, 3.3 | 9.1 |

The loops' profile is flat. The kernel has 13%, Netty 22%, and this package 7%. Its largest method was a search of the last 64 marks, at 1.6%, which is now a hash look-up.
A witness no longer verifies the signature of a note that comes on its site's own link, unless that site has had another key. That was not timed.
Code that runs a few times a second finds every cache cold, so only fewer rounds help much. That is why batches are gathered.

A question took 2.85 syncs of the audit log at each of those sites, for its start, its release and the roles' entries. They cost 1.8 ms and 12 wakings. A sync wakes its thread for the task, the data and the flush. A site with a queue [admits questions together](one-queue.md), and they share a sync.

**Not built.**

- Renewing the tripwire four times a second at most would save about 2 ms a second, and open a window in which `rsync -a` goes unnoticed. Changing it in place would take a later `chown` for a restore.
- Telling only five witnesses would save three eighths of a round, and leave a note less slack when disks are lost.
- Keeping the files open would save some of the 0.3 ms that a save spends outside the kernel.
