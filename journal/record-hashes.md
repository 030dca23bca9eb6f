# A record is known by its hash, and a file by its position

## The problem

A site must store each line once, though files are rotated, copied, cut, joined and imported again. An equal line is no proof of a copy: a
firewall whose clock counts whole seconds logs a retried packet in the same words, and so may two devices that see one broadcast.

The site used to keep a few dozen hashes for each log, and ten classes of 1,800 lines guessed what lay between them. Five bugs stayed open, and
each mending of one case brought back another: see [retried packets](bugs/retried-packets-taken-for-a-copy.md),
[two sources](bugs/two-sources-shared-a-first-line.md) and [overlapping imports](bugs/overlapping-imports-stored-twice.md). A wrong guess left
out lines that the site had never seen, and could not be taken back.

## The options

| option | why not |
| --- | --- |
| A name, an offset and a hash of the beginning, as log shippers have | It doubles every shortened, joined or overlapping file |
| A set of hashes, and no repeat is stored | It loses retried packets, which are most of some floods |
| Hashes of rows, for tables | A corrected zone changes every row, so the file would be stored twice. Hashes of text alone double a table that is exported again in other words. Tables have both |
| An index over the hashes | DuckDB keeps an index in memory, and a week at 33,000 lines a second has 20 billion hashes. Not built |
| **Every record's hash, with its place and time, in a plain table** | Chosen |

## The design

Each reading of a file is a log, and `record_hashes` has a row for each of its records. It is written in the transaction that stores the rows, and
follows them through withdrawal and retention. `Judgement` has the rules. Three things keep them small:

- **Counting comes first.** Nothing is skipped or held unless a stored record is left to account for it. So no new line is left out, and an undone
  import can be run again, though other logs still agree with it.
- **A missing record agrees with anything.** That one rule covers a log's two ends, expired records, withdrawn batches and malformed lines. A
  malformed line keeps its number, so a file that is mended, or gets a `--default-action`, still agrees with its earlier reading.
- **No verdict is carried from batch to batch.** A run is checked against the file's last 1,000 records in the table. So a follower and an import
  may overtake each other, and a crash needs no repair.

The follower only chooses files. A file that begins as a known log did, and has its last line at the same offset, is resumed. Any other is
read from its start, which is always safe.

A file is judged batch by batch, so "for as long as both last" means to the end of the batch. Two unnamed devices whose imports agree through a
whole batch, and part later, lose that batch to each other. `--device` prevents that, and [the import says so](bugs/second-devices-equal-lines-were-skipped.md).

Sixteen bits of a digest of the rows show that a copy now gives other values, so that an import with another zone does not pass for a success.
A dry run is the real transaction, rolled back. `--replace` is a dry run that lists the differing batches, and then [one transaction](undoing-and-replacing.md).

An import now sends its records' text to its own site, and not only their rows. A held record needs it, and so does the test of whether a line
has grown from one that lacked its newline.

## Upgrading

Format 3 named a log after its first record, and kept one hash over all its rows. That is enough to resume a followed or an imported file exactly
(`FormerLog`). Other files' records are held if they may be among the old rows.

The plan was to hold whatever is dated before the upgrade. That would have held a file that was rotated while the peer was down for the upgrade,
and the next night's import of the day's log. So the limit is the newest time that old files of that kind reached, and a follower that finds its
place holds nothing.

## Numbers

These are single runs on three cores of a busy machine, so they are good to perhaps a fifth.

A real peer followed a Zeek log of a million lines, with two rows for each:

| | lines a second | most memory |
| --- | --- | --- |
| with landmarks, at 3acf31bf | 84,000 | 595 MB |
| with hashes | 55,000 | 671 MB |

`FollowerBenchmark` follows and rotates a packet log, in batches of 16,500 lines, and then imports its last file again. A hash with its place takes 10.2 bytes.

| hashes in the store | followed, lines a second | imported again |
| --- | --- | --- |
| 10 million, each batch of an import searches all | 31,500, under a profiler | 21,300 |
| 100 million, likewise | 33,900 | 7,500 |
| 100 million, as built, with a heap of 256 MB and tests running on the same cores | 27,500 | 17,000 |

The last run's process took 1.0 GB at most, with the store's usual limit of 512 MB. The follower does not slow down as the table grows, since it searches only its records' times, and the table is in the order of arrival. Flows are
filed under their end, since a start may be days old. In the profile, parsing a packet log's line took about two thirds of the time, and
hashing and searching about a fifth. The parser has [since been made faster](line-parsing-speed.md).

**A wrong guess.** Imports were to search all hashes for every batch, since a zone or a mapping can give a record any time. That held the store's
writer for about two seconds a batch. Now only a file's first batch does. A later one searches its own times and the beginning of every log, and
everything if it finds a record under another time. [What escaped](bugs/lines-in-another-zone-and-place-stored-again.md) was a piece from the middle of a stored file, far inside a joined one, in another zone.
The first batch still costs about two seconds for each 100 million hashes, which an import of many small files pays for each.

**Another.** The seam of two files was first tested in each direction by itself. Two files of one second that began with the same line then passed
as a rotation in reverse. Letting either end of a file veto it held true retries, since a growing file's latest line is no end. Now a beginning that
looks copied vetoes both directions.

## Other zones and mappings

A search by time misses a record that another zone or mapping has dated. Only the first and the last of these options were built.

| option | why not |
| --- | --- |
| Search all hashes | About two seconds a batch for each 100 million |
| File each hash under its time as written | Two sources in different zones would spread each row group over hours, so that few could be skipped |
| Search every shift of whole quarter hours | 208 more periods, or some 7 million hashes a batch at 33,000 lines a second |
| Probe those shifts with a few records | It misses a piece that lies between two probes |
| **Remember which zones were used, and search just their shifts** | Chosen |

`time_settings` has at most a row a day for each kind of log, device, zone and choice of time fields. A site with one zone searches no more hashes than before.
Other time fields can move a record by any distance, so then a table's every batch searches all imported hashes. Tables are never followed, so followers' hashes
are left out of that. Two unrelated exports with different time fields pay for it too, unless `--device` keeps them apart.

`FollowerBenchmark -Dzones=N` adds zones whose shifts fall among the stored hashes. With one and 40 million hashes it followed 57,300 lines a second, and
with two and 100 million, 46,500. These are single runs under another load than those above, so they do not show what the change itself costs.

## Other years

A line without a year [can be dated a year off](bugs/lines-in-another-year-stored-again.md), and unlike in another zone, an equal line may then be a new event.
`time_settings` also gives the years in use, so a site that keeps a week searches nothing more, but for empty periods at New Year.

| option | why not |
| --- | --- |
| Put the year in the hash | Every copy that has lost its date is stored again, and `--replace` cannot correct a year |
| Judge as in one year | A client that polls every 64 seconds repeats one of last year's lines in 64, so ordinary logs would be held |
| Two logs are of two years if each has any line that the other lacks | One edited line would double a whole copy |
| **Ask that of each equal line's neighbours** (`Anniversaries`) | Chosen. A log of nothing but a timer's lines is held in its second year |

## What is held, and what cannot be told

`FileHistoriesTest` generates histories of two firewalls with different clocks, in which a third of the packets are retries. The ordinary ones must
be exact with nothing held. In the others no line may be stored twice, or be neither stored nor held.

Its first five seeds passed, and so did 50 ordinary histories, but 7 of 50 odd ones stored lines twice. In each, an excerpt or a shortened file had
passed for a rotation. Now a skipped line does not count as a file's own, held repeats elsewhere in either file veto a seam, and a follower also
compares with beginnings that its source only skipped. After that, 2 of 82 histories, of which 50 were new, doubled a line. Both had an excerpt
that is, byte for byte, a rotation with a retry. None lost a line.

Held, though they need not be: a host's two followed files, a file from whose middle lines were removed, and the lines with which an imported
rotation begins if they are exactly the last of the one before. [A copied last second](bugs/shortened-file-stored-again.md) is held if it follows a pause, or is long.

## An independent tester's attempt

A real peer followed up to 21 logs of steady, sparse or wholly equal lines, while logrotate rotated each every few seconds in one of 13 ways, and the peer was
killed, paused, or upgraded from 3acf31bf. Then all the files were imported again. Apart from `olddir`, each of some 250,000 lines was stored once,
and none was held. Imports were killed, run twice at once, tried, replaced and undone. [Four faults](bugs/files-moved-under-the-follower.md) came to light.

These stay, and the manual says so:

- With `olddir`, a file that comes and goes while the peer is down is not read, and leaves a gap.
- After an upgrade, a grown file's new lines are held if another old file has later ones, since that file may have had them.
