# A site watches its own network

**The problem.** A standing question could not be local. With one of six sites stopped it was refused, so a site's own host called a listed address and no alarm came. Lists were frozen files, and a TLP:RED bundle went to every member.

**What was reused.** The ticks, their backlog and the outbox are those of every standing question. A local query now carries the earlier tick's time, so late records are found in the same way. The download and the polling thread are the blocklists'.

## How a new indicator meets old logs

| option | verdict |
| --- | --- |
| Have the analyst leave the window out | Every tick reads all the logs, and old matches fill the 5,000 rows |
| Ask every past tick again | It keeps a threshold's meaning, but a week of 5-minute windows is 2,016 questions and audit entries for each refresh |
| Ask all the logs with the old list and the new, and compare | Exact for any SQL, but an old indicator's matches count against the limit on rows at every sweep |
| **Ask all the logs with only the new entries** | Chosen |

The question's limits on `ts` are taken out of its bound tree. Each row of a list keeps the time at which its address came, and each question keeps how far it has swept. So no second version of a list is stored, and a crash repeats a sweep just when its events were not saved.

**Wrong guesses.**
- That any list can be swept. With `NOT IN (SELECT ip FROM friends)`, a list of only the new friends raises an alarm for all the old ones. So only a list that is sought is swept. The first rule for that missed `EXCEPT`, and the second `EXCEPT ALL`.
- That the new entries alone give only new rows. With `dst_port = 4444 OR dst_ip IN (…)`, or two lists, each sweep would report the other half's whole past. So a sweep is asked first with an empty list, and those rows are taken away.

## Other choices

- **A local answer is not stored**, since stored answers go to other members. Its rows are split over events instead.
- **A list's rows, ages and label are one file.** With two, a crash could put a restricted feed's rows under the label of the feed before it. The price is that a refresh writes all of it, even if nothing has changed.
- **Only an administrator adds a list**, since the peer reads its own files and network for it.
- **Lists are found in a question's words**, after `FROM`, `JOIN`, a comma or a bracket, because parsing would block the server's thread. A column with a restricted list's name can so have a question turned down needlessly.

## Times

Two peers and the client shared two cores of a busy machine. The site had a million flows over five days, and the question was asked every second. These are seconds, over three runs unless one figure is given.

| | 10 entries | 99,990 entries |
| --- | --- | --- |
| adding the list over HTTP, as the console does | 0.02 to 0.13 | 2.1 to 2.2 |
| `muster lists add`, with the start of its JVM | 1.1 to 1.2 | 3.0 to 3.6 |
| showing the lists | 0.01 | 0.01 |
| a local question over HTTP: first, then later | 0.11, 0.02 | 0.16, 0.01 |
| the same by `psql` | 0.05 to 0.12 | 0.06 |
| the same of the pact | 0.14 to 0.29 | 0.12 to 0.26 |
| from starting the question to its first sweep's event | 0.5 | 0.6 |
| from a record to its event | 0.7 to 0.8 | 0.6 to 1.0 |
| from sending a list with one more entry to its sweep's event | 1.2 | 3.2 to 3.3 |

A list of 100,000 rows with 15 MB of notes took 9 to 10 s to add. One with 31 MB was taken at first, though no question can read over 16 MB, and so broke every watch on it. It is now refused.
A sweep of many gigabytes was not timed.

## A token's share

Six panels used up their site's budget at the others in 16 refreshes, and an analyst was then declined.

| option | verdict |
| --- | --- |
| Each site keeps a budget for each token | It would be exact, but every site would hold state for names that the asker chooses |
| Limit a token's questions in an hour | One question can cost thousands of times as much as another |
| **The asking peer meters the token**, as it does standing questions | Chosen |

The cost is an estimate, and is known only at a question's end. Those under way count as much as the token's last one. What was taken is kept in memory, so a restart gives the share back; the sites' own budgets still hold.
