# One judge for every list

**The problem.** A blocklist's feed, its file, its import and a named list each had their own rules for what may replace the last version. Named lists showed the judge only their first line, and files were not compared with their last version at all.
So an error's text, a cut file and a list of names each replaced a good list on one path, and were refused on another.

| option | verdict |
| --- | --- |
| A list of errors' phrases | Not built. Any other wording or language passes |
| Hold every list that shrinks much for its operator | Not built. Feeds of live attackers do shrink so |
| Fetch a shrunken feed again at once | Not built. A feed that allows one request an hour would refuse the second each time, and never come into force |
| Take a lost newline as harmless if the last entry was listed before | Dropped. `192.0.2.17`, cut to `192.0.2.1`, is often listed too |
| **Compare the text's form with the last version's, and look twice at one that halves** | Chosen |

Both readers show their lines to a `ListSurvey`. Its `ListShape`, five numbers, is stored with a named list, or in the blocklist's bookmark. The rule is that a list may shrink to any size, but not change its form as it does. [The manual](../docs/lists.md#when-a-version-is-refused) has the cases.
`FeedJudge` adds the second look. It reports nothing meanwhile, since the list is not yet overdue. `SettledColumns` holds a named list to its columns.

**Lists of 0.4.0** have no shape. A named list gets one from its counts. A blocklist's file is read for its shape at each start. If it has changed by then, it is judged by its share of entries, and not by its size.
A peer of 0.4.0 saved eight named lists of different forms, over HTTPS, and a blocklist. After the upgrade all eight grew from 30 to 40 entries, all nine stayed through an error, and all nine shrank to 3.

**Wrong guesses.**
- That counting words would do. `Sorry, 203.0.113.5, you are blocked` is a sound row of CSV, with a column `ip`. Gaining columns now counts as a change of form.
- That a few addresses after words are always an error. Three lines of `deny from` are a list, and are known by their common beginning.

**What it cannot know.** A file that stays cut at the end of a line, and never had a closing line, looks like a shorter list. So does a reply that is nothing but an address, and a long error whose every line has the form of the list's, or is an address with a reason.

**What it cost.** `POST /v1/lists` at a real peer, five times each on a shared machine, with 0.4.0 first. These are medians, and include the search for markings.

| list | 0.4.0 | now |
| --- | --- | --- |
| 100 addresses | 6 ms | 7 ms |
| 100,000 addresses | 1.66 s | 1.85 s |
| 100,000 rows of CSV | 2.70 s | 2.79 s |

**What is still written twice.** The grammar of a line. `BlocklistParser` streams 64 MB into networks with reasons, expands ranges and holds a doubtful last entry. `IndicatorFile` makes a typed table in the client, which cannot use `ingest`, and undoes defanging.
Merging them was not tried. The readers and the judge together grew from about 3,200 lines to 3,900, where the aim was no growth: markings, columns and new forms came in, and only the three old sets of checks went.
