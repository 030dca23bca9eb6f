# A group commit for each process, and no redo log

## The problem

A batch cost the pact 24 syncs, and a question 2.3 at every site. Sixteen of the 24 were for witnesses' notebooks, each of which was replaced: a new file, a sync, a rename and a sync of the folder.
Each full hour cost one more for every asker. With 50 sites to a process and one disk for all, [the disk fell behind](starved-together.md), and lateness made more work.

The aim was one sync under way in a process, larger groups on a slower disk, and no thread held by those who wait. No sync may be waived, and nothing may hide that a site's folder was wiped or set back.
The plan was a redo log for each process. **It was not built**, because the same groups can be had without one. The benchmark keeps its write path.

## The options

| way | a save is |
| --- | --- |
| `REPLACE` | as before: four threads replace files, with two syncs each |
| `OVERWRITE` | four threads overwrite files in place, with one sync each |
| `SYNCFS` | one thread overwrites a group's files, and calls `syncfs` |
| `EITHER` | the same, but a small group's files are synced one by one |
| `LOG_RENAME` | one thread syncs a redo log for a group, and renames drafts over the files without a sync |
| `LOG_OVERWRITE` | the same, but it overwrites the files |

`CommitBenchmark`, among the tests of `muster-runtime`, imitates each with files of 4 kB and arrivals at random. The logs pay for no checkpoint, which flatters them.
Each figure is one run of 5 to 8 s, on four cores that other work shared, at a load of 80 to 170 on 32. The disk was virtual, with ext4 and no journal. So trust factors of two, and nothing finer.
MB/s counts the pages that the committing threads dirtied, and CPU is theirs alone. A wait with `>` had a queue that was still growing. The heavy writer writes 100 MB/s and never syncs, and the machine's other work did much the same.

### The real disk

Each cell has syncs/s, MB/s, CPU ms/s, and then the wait's p50 / p99 in ms. `EITHER` syncs up to eight files one by one here.

| way | 1 site, 10 saves/s | 50 sites, 500/s | 10 × 50 sites, 5,000/s | 60 × 50 sites, 12,000/s |
| --- | --- | --- | --- | --- |
| `REPLACE` | 28, 0.06, 33; 4.3 / 13 | 1,012, 2.2, 339; 2.9 / 13 | 8,963, 19, 1,325; >231 / >620 | 9,070, 22, 1,687; >1,440 / >3,352 |
| `OVERWRITE` | 14, 0.06, 15; 1.8 / 7.5 | 506, 2.1, 152; 1.0 / 6.1 | 5,006, 21, 593; 0.7 / 5.7 | 12,042, 50, 1,360; 1.5 / 15 |
| `SYNCFS` | 13, 0.15, 25; 12 / 31 | 115, 3.9, 121; 13 / 36 | 781, 35, 313; 20 / 49 | 4,087, 88, 862; 22 / 56 |
| `EITHER` | as `OVERWRITE`, not run | 504, 2.1, 178; 1.0 / 11 | 4,916, 22, 643; 0.7 / 22 | 11,736, 53, 1,145; 1.0 / 93 |
| `LOG_RENAME` | 14, 0.18, 14; 1.7 / 14 | 263, 5.1, 163; 3.4 / 121 | 482, 35, 1,711; 58 / 221 | not run |
| `LOG_OVERWRITE` | 13, 0.11, 8; 1.1 / 7.9 | 408, 3.7, 88; 0.8 / 7.0 | 3,867, 36, 577; 0.9 / 13 | 11,315, 97, 1,291; 0.7 / 16 |

| beside the heavy writer | 1 site | 50 sites | 10 × 50 sites |
| --- | --- | --- | --- |
| `REPLACE` | 28, 0.07, 30; 5.0 / 13 | 1,012, 2.2, 276; 2.9 / 36 | 7,734, 17, 1,337; >650 / >1,164 |
| `OVERWRITE` | 14, 0.06, 14; 1.8 / 29 | 506, 2.1, 120; 0.7 / 6.7 | 5,007, 21, 645; 1.1 / 9.3 |
| `SYNCFS` | 12, 0.14, 28; 25 / 86 | 175, 3.7, 127; 8.3 / 24 | 1,383, 36, 368; 13 / 57 |
| `EITHER` | not run | 459, 2.0, 124; 1.3 / 378 | 4,427, 26, 477; 1.9 / 64 |
| `LOG_RENAME` | 14, 0.17, 14; 5.5 / 13 | 245, 5.0, 159; 4.9 / 86 | not run |
| `LOG_OVERWRITE` | 14, 0.12, 7; 1.7 / 8.2 | 369, 3.5, 88; 0.9 / 52 | 3,578, 35, 410; 1.1 / 12 |

### An imitated slow disk

All syncs take turns in one queue. Here each `syncfs` is followed by one more flush, as in the product, and so takes two turns. The runs above lacked that flush.

| way | 18 × 50 sites, 3,600 saves/s, 750 syncs/s | 60 × 50 sites, 12,000 saves/s, 2,500 syncs/s | the same on the real disk |
| --- | --- | --- | --- |
| `REPLACE` | 768, 2.3, 273; >2,678 / >5,350 | not run | |
| `OVERWRITE` | 761, 3.3, 194; >2,371 / >4,728 | 2,536, 11, 524; >2,391 / >4,745 | |
| `SYNCFS` | 742, 24, 330; 73 / 125 | not run | |
| `EITHER`, up to 8 one by one | 760, 18, 196; 107 / 233 | 1,674, 58, 780; 155 / 363 | |
| **`EITHER`, up to 4** | 754, 21, 231; **73 / 125** | 2,515, 72, 540; **74 / 127** | 10,999, 65, 1,444; 1.5 / 99 |
| `EITHER`, up to 2 | 753, 23, 231; 72 / 97 | 2,513, 75, 628; 72 / 98 | 11,601, 72, 1,158; 0.6 / 59 |
| `LOG_OVERWRITE` | 752, 18, 181; 36 / 48 | 2,509, 59, 511; 36 / 48 | |

This imitation limits flushes, and not scattered writes. On a disk that makes a few hundred writes a second, such as a spinning one, only a log could keep up with many sites. That was not measured.

## The choice

**`EITHER`, with up to four files one by one, and never `syncfs` for the commits of a lone site.** Four is nearly as quick as two, and keeps small pacts from waiting for other programs' pages.

- For one site, which is how members run, overwriting has all the gain that a log has: one sync in place of two.
- For many, both it and the log keep up with a disk that the old way overloads tenfold. The log's waits are half as long on a slow disk, and its p99 is a fifth on the real one. That is 40 to 100 ms, of the 400 after which a note is late.
- The log would have to pay for that with the problems below, each of which risks a wrong answer.

### What a redo log would have had to settle

| where it lives | what goes wrong |
| --- | --- |
| in one site's state folder | wiping that site after a loss of power takes its neighbours' confirmed notes and audit entries |
| in a folder of the process | there is none, and a site's configuration would have to name it. After a loss of power, a copy of the state folder alone lacks confirmed audit entries. A site that next starts in another process must find the log |
| hard-linked into every site's folders | it survives any wipe, and goes back with the folder. But copying 50 sites copies it 100 times, and a `cp -r` over one site overwrites the log of all |

A log outside the folder also **hides rollbacks, even if each record names its folder and position**. An image that was taken after the last checkpoint has the right identity and the right position.
The replay would then bring its edition forward, though the copies of answers, which are not in the log, stay back. The edition exists to show just that.
Last, a checkpoint must sync some 200 files for 50 sites, so it needs `syncfs` or a log of tens of megabytes.

### The same questions, without a log

| | |
| --- | --- |
| where the data lives | only in each site's own files, whether the process has one site or many |
| a record's identity and position | none is needed. A slot has a number, which is compared only with the other slot of its file |
| checkpoints and replay | none |
| a copy of a killed site | all that it confirmed, also after a loss of power, with no start in between |
| a backup or `cp -a` of a live site | each file at some version that was begun. A slot that was being written fails its checksum, and the one before is read |
| a wipe, rollback or restore | the folder holds what it held when it was copied, and the marks, editions and witnesses notice that as before |

## How it works

- A change is a chain of `Commit`s: write, name what must be synced, and go on once it is. `GroupCommitter` runs the writes of all who are waiting, syncs, and runs their next steps. It waits for nothing, unless the process has 20 sites or more ([below](#a-gap-for-many-sites)). `Volumes` gives each file system its own, so one that hangs stops no other.
- The protocol's seam is `Disk.save` and `Disk.load`. By default they offload a plain write, so the simulator runs as it did.
- `Slots` is the format: two halves, each with a number and a checksum. `SlotFiles` overwrites the older half only if it knows that the newer is on the disk. Otherwise it replaces the file, in two groups. That happens when the file is new, outgrows its slots, has the format of 0.3.0, has failed, or has a second hard link, which is somebody's snapshot.
- Loading a file syncs it. A run that was killed may have left its newer half in memory alone, and the next save would overwrite the only durable one.
- `FolderMemory` digests the content and not the slots, and hears of a save after its sync. The tripwire is still renewed after every write, by one thread for each file system.
- An audit append is one such change, and falls back on the reserve if its write or its sync fails. An hour is closed with one `syncfs` and three syncs, however many asked, and a process closes one hour at a time.
- `syncfs` is trusted only on ext4, XFS, Btrfs and tmpfs, from Linux 5.8, which is the first to report failed writes there. If it fails, each file is synced by itself, which shows whose write it was.

## Wrong guesses, and surprises

- **A log that clocks itself saves few syncs on a quick disk**: 11,315 for 12,000 saves. Groups form only when the disk is behind, which is when they are needed. A fixed budget of syncs for a batch can therefore be demanded only on a slow disk.
- **Renaming without a sync is not cheap.** ext4 starts writing a file that is renamed over another, and each new inode costs CPU. `LOG_RENAME` was the slowest of the grouped ways.
- **The tripwire costs more than the sync.** With a new inode after each save, 1,500 sites at 6,000 saves/s took 2.2 to 3.4 cores, where twice as many had taken 0.9 to 1.4, and no way kept its median under 130 ms (`OVERWRITE` >1,168, `SYNCFS` 134, `EITHER` 389, `LOG_OVERWRITE` 403). `syncfs` also writes those inodes out: 78 MB/s, against the log's 19.
  The benchmark renews on the committing thread. The product has another, which folds a site's renewals into one when it is behind.
- **A failed sync must void its slot.** Linux then takes the page for clean. The next run would have loaded that version, synced nothing, and overwritten the only durable half. The model found it in 6 of 20 seeds, once it knew that rule.

## What it costs

- A process with many sites can wait for other programs' dirty pages: a p99 of 378 ms in the worst run above.
- Each of these files takes at least 8 kB. If the newer half rots, the file reads as one version older, which cannot be told from a torn write.
- A site's audit entry can wait behind its notebook's sync, where it had its own thread.
- A start takes one more sync for each such file.

## On real pacts

A preloaded library counted `fsync`, `fdatasync` and `syncfs`, on the real disk and four cores. The product calls `syncfs` through libc's own handle, so such a library must wrap `dlsym` to see it.
**Each figure is one run, before and then after.** The counts include idle upkeep. A batch came every 5 s at each site, and an empty question once a second. Other tests ran beside the pact of ten.

| | 100 sites, 50 to a process | 10 sites, one to a process |
| --- | --- | --- |
| syncs for a batch | 22.0, then **10.7** | 22.2, then **12.2** |
| of those, the store's | 2.1, 2.1 | 2.2, 2.2 |
| syncs for a question at each site, in all | 3.41, then **1.18** | 7.16, then 6.79 |
| of those, the audit's, every `syncfs`, and those outside the main folders | 2.19, then **0.42** | 3.02, then 3.02 |

Then the disk was made slow for 20 s, with those batches and two analysts. All syncs took turns in one queue.

| | 100 sites, 83 syncs/s | 10 sites, 40 syncs/s |
| --- | --- | --- |
| answers within the 20 s | 4, then 10 | 4, then 6 |
| their median wait, s | 9.5, then 3.5 | 9.2, then 5.9 |
| batches acknowledged | 196, then 366 | 32, then 38 |
| their p50 / p99, s | 8.2 / 12.0, then 1.1 / 2.1 | 2.9 / 3.5, then 1.7 / 2.5 |

The saves' gain shows in the batches' row, and the audit's in its own. Their shares of the waits were not measured apart.
Of the 83 syncs a second, the stores now take 44 and the answers 24. So those are the next limit.

## A gap for many sites

On a quick disk a commit that clocks itself groups little. That is right for a lone site, but 60 processes on one disk then ask it for a sync for nearly every save. So gaps between groups were tried.

100 real sites, 50 to a process, on three cores and the real disk of a busy machine. Every sync is counted, `syncfs` too. A batch came every 10 s at each site for the first column. For the others it came every 5 s, beside two empty questions a second.

| least gap between groups, and files synced one by one | syncs for a batch | CPU ms and wakings of the commits, for a site and question | a question's p50, s | a batch's p50, s |
| --- | --- | --- | --- | --- |
| none, 4 (two runs) | 11.5, 11.6 | 0.46 and 4.3; 0.49 and 4.2 | 0.11, 0.12 | 0.02 |
| 50 ms for all, 1 (two runs) | 6.3, 6.2 | 0.29 and 1.4; 0.33 and 1.6 | 0.26, 0.27 | 0.06 |
| 50 ms for saves alone, 2 (two runs, the first beside other work) | 6.3 | 0.39 and 2.5 | 0.23, 0.16 | 0.08, 0.06 |
| **50 ms for saves and 8 ms for the audit log, 2** (one run) | not run, as above | not recorded | 0.17 | 0.06 |

The last two rows had other changes of that day in them too. The audit's own gap took the syncs of a question without batches, at each site, from 0.53 to 0.34, counting the audit's, every `syncfs` and those outside the main folders. It took that question from 0.11 to 0.13 s.

**The last row is kept, for processes of 20 sites or more.** It halves the syncs, saves about 3% of the CPU, and costs a question about 55 ms. A lone question waits for the note of its newest batch, so the saves' gap shows there too, which was not foreseen.
The gap for all is in the commit "Try a tick for the group commit of many sites". It saves most, but a question passes several audit entries in a row.

**`syncfs` beside other programs.** A site that has its own process never commits through it, however many peers share the disk, so it never waits for what they or other programs have written. Its only `syncfs` closes an audit hour, on a thread that no question awaits. Many sites in one process are a test pact, and there the wait is the price of one sync for many files. So a redo log was not built.

A second reading found that an error thrown by a shared sync left its group without an outcome, and those files unsaved for ever. Each change now fails through its fallback.

## What is built, tested and left

**Built.** The group commit, with notebooks, editions, incarnations, marked and sole notes, quotas and the audit log on it. `offloadRoutine`, its resting threads, and the pools for the audit and the tripwires are gone.

**Tested.**

- `SlotFilesTest` has 20 seeds over `PowerLossModel`: a loss of power before and after every sync, with torn, garbled and reordered sectors, kills, and failed syncs. It also wipes folders, and puts them back in four ways.
- Ten bugs were planted in the slots, the committer and the marks' memory. Nine were caught at once. The tenth, a hard link from before the start, got a test.
- The model does not cover the audit log. `AuditFilesTest` has its order of syncs, a failed sync, the reserve, and a tidying amid an append.
- By hand, 50 sites saved through `syncfs` on an ext4 image, which was copied without a sync after a kill. No confirmed save was missing in six runs, three with a journal and three without. With the call removed, 47 and 49 sites lost some. This shows that the writes reached the device, and not that its cache was flushed.
- By hand, three sites of 0.3.0 were killed and started with this build, twice. They were counted with all their rows.

**Left.**

- No run had more than 100 real sites, and none was repeated. So it is not shown that the collapse at 3,000 has ended. XFS and Btrfs were not tried, nor a disk that really fails or fills.
- The simulator still prices each save as a replacement, and knows no groups. It can count a budget of syncs once `SimulatedDisk` implements `Disk.save`.
- A site that has its own process still makes 11 syncs for a batch: eight notes, a mark and two in the store. Fewer need [fewer notes](notes-at-a-fixed-cost.md).
- The store's syncs ([now one for a batch](batch-log.md)), the answers' copies and the roster are not in the groups. `Commit` can carry the last two.
- The tripwire's new inode after each write is the largest cost of a save in CPU.
- The edition is still a file with a timer.
- All processes still close their audit hours at the same time.
