# One hung disk got an idle pact's questions refused

**Fixed.** Broken promise. Found by a model tester, who also traced to it the runs in which [every site was late](../promises-with-the-line.md#again-after-the-fixes).

**How it showed.** With one disk of six hung, 9 to 14 of 60 small questions were refused, and the others took 25 s. Stopping that whole process cost nothing. Its `/healthz` said `ready`, and `/v1/health` gave no reply.

**Cause.** No probe touched the disk. So the site was awaited until the time to seal, and kept its roles until a fifth of a deadline had passed without an audit entry.

**Fix.** The peer finds the stall itself, and says so.

- `DiskWatch` sends a probe through the audit log's queue twice a second, and every tenth writes and syncs a byte. One that takes 3 s shows a stall.
- `DiskStalls` marks all the peer's frames. Aggregators stop waiting for the site, and name it as `failed`. It gets no new role or copy, and resigns the roles that it has.
- `/healthz` gives 503. `/v1/health` and `/metrics` report `disk_stalled`, with the figures on storage that were last read.

**Why the site does not simply reply `failed`.** That reply is final. A disk that many sites share, and that stands still for four seconds, would then have every open question refused.
So the request is put off, and the root still counts on the site if the terms need it. For the same reason a peer keeps its roles if half of those in reach have stalled too.

**Test.** `StalledDiskTest`, `DiskWatchTest`, and `EventLoopsIT.aPeerWhoseDiskHangsSaysSoAndGoesOnAnswering`. In the tester's run all 60 questions were answered, with a median of 0.5 s.

**Cost.** One sync in five seconds for each process and disk. A sync that takes over 3 s can leave its site out of answers whose terms are met without it, as a pause of its process does.
Only writes are probed, so a disk that hangs on reads alone is not found.

**Attempt to break it.** A model tester stalled one disk of four for 3 to 11 s at a time, and then a disk that all four shared for 3 to 7 s, with short breaks between. All 463 questions were answered, with the right rows.
