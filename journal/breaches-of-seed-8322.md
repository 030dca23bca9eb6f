# The breaches of seed 8322 were the checker's

**Problem.** A run of the check of promises on release 0.3.0 broke 37 promises. 81 of 1,832 answers differed from PostgreSQL's, an import was listed with 18 rows for 20, and removed rows seemed to return after a restore.
Its record was not kept, so this was treated as a loss until each kind of breach had been seen again in a kept record, and traced there.

| run of 0.3.0 | judged as before | judged by the mended checker |
| --- | --- | --- |
| seed 8322, whole | 32 promises broken; 99 of 1,785 answers differ; an import has 19 rows for 20 | 88 held, none broken |
| seed 8322, 70 s of one new episode: records are held, backed up, and then dropped, or stored and withdrawn, and the backup is restored | 38 broken; 192 of 421 answers differ; 29 breaches in the lists of batches; 504 snapshots with rows "back after a restore" | 74 held, none broken |

Each pair judges one record. Neither is the record of the first run, so its own breaches are matched to these causes only by their kinds, and by the sites and times that it printed.

## The causes

| breach | what happened | who was right |
| --- | --- | --- |
| An import lacks rows, and so does every later answer with that site | A file was imported, one of its addresses was erased, the import was undone, and the file was imported again. The command said `19 rows stored; 1 left out as erased` | Muster. [An erased record stays out](../docs/corrections.md#erasing-an-address), whoever delivers it again. The checker knew that only of shippers |
| `held_dropped` batches that nobody asked for; wrong counts of held records; rows that seem to return; wrong receipts and sequences | A restored peer repeats its drops of held records. The checker sought a withdrawal for that batch, used up its list of repeats, and lost step with the site for good | Muster. [The manual](../docs/corrections.md#restoring-an-earlier-backup) says so |
| A shipment got 503 on a full disk | Shippers give up on a 507 | Muster. [The manual](../docs/shippers.md) says so |
| The forgery `rows out of order` was missed | Most likely it was made of an answer that differed already, and so added no breach | |
| The forgery `erased lines read again` was missed | It could name lines that the forged answer no longer had. It now forges the follower's batch instead | |

**A wrong guess.** The repeated drops were expected to explain every answer that differed. But in the kept whole run no drop was repeated, and all 99 answers came from the one row of the import.
In the first run both causes seem to have been at work. Its answers differed from 145 s on, after two drops had been repeated, and its import came only at 397 s.
The episode with drops had to be written, since they meet a restore only by chance.

The mended checker is [checks/promises](../checks/promises). Its model now also knows that an erased record which is read in another zone is held, and that withdrawing rows which were once held drops them from a backup that still holds them.

## A second reading

The two records were judged again without PostgreSQL, by the model before and after the mends. In the whole run the two differ at one site alone, which is that of the import. In the short run they differ at the three restored sites.
So the tracing holds. But three mends were looser than they should be, and two left a false alarm.

| what | now |
| --- | --- |
| A repeated drop was allowed, but not demanded. A peer that forgot it, and so held those records again, passed | The check `dropped after a restore`, with a forgery |
| A shipment on a full disk could get 507 or 503, and was not sent again after a 503 | It must be 503, and is sent again |
| The forgery `erased lines read again` was no longer made in the whole run | It is made there, and caught |
| The new episode was drawn with the operators' others, which changed their order for every seed | It has a lane of its own, so seed 8322 has its first order again |
| After a second restore, the model forgot what the marks had barred at the first. And a 404 for settling repeats was not excused if only `possibly_erased` records were held | Both are mended. Neither had been met |

Both records pass the stricter checks. [checking-gaps-by-their-causes.md](checking-gaps-by-their-causes.md) has the runs of 0.4.0.
