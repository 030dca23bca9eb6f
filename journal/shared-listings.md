# A pattern's logs share one listing

## The problem

A peer with 1 GB followed 100 logs with seven rotations each. After the third rotation it answered even `count(*)` with 429, while its health showed no problem.
Each log had its own cache of 4,096 files' first kilobytes, and filled it with all its neighbours' rotations: 256,000 entries.

Time had the same cause. For each step, a log listed the whole folder, compared each name with every other log's, and read every other log's bookmark. Five lines in each of 1,000 files took 44 s of CPU, against 5.7 s for 250.

## The change

A log looks only at what can be its own, and what it must know of others is kept once for the site.

- `FolderCache` has 8,192 first kilobytes, about 11 MB, and each folder's sorted names. A log takes those that begin with its stem.
- `SourceIndex` finds the logs that could own a name, and those that have read a file with given first bytes.
- The search among all of a folder's files is the last resort, for a file that is under none of its log's names.

A listing is used again while the folder's `ctime` is the same, for two seconds at most. Two changes in one tick of the kernel's clock can share a time, so a listing counts only if it was made 20 ms after that time was first seen.
That compares no two machines' clocks. The time of modification would not do, since `rsync` and `tar` put it back.

Sharing only the first bytes would have ended the full heap in a few lines, and left the time quadratic. The rest costs about 250 lines. The parts were not timed apart.

## Measured

One run each, on four cores that other work shared. Each day adds ten lines to every log, and logrotate then rotates them all.

| logs | memory | CPU on the first day | on later days |
| --- | --- | --- | --- |
| 100 | 1 GB | 5 s | 5 to 6 s, for ten days |
| 1,000 | 1 GB | 35 s | 49 and 51 s |
| 2,560 | 3 GB | 100 s | not measured: the run was ended after 150 s of the second |

Five lines in each of 250 files now take 4.8 s, and in each of 1,000 they take 27 s. Beyond the 256 open logs, each step opens its file again.
In samples of the stacks, most of the time is now the store's: a commit or a bookmark's look-up for each step.

## What is still quadratic

A file that is found under none of its names, as when it is deleted, is sought among all the files of its folder. Deleting thousands of a pattern's unfinished logs at once takes that search for each. It was not timed.
