# Taking batches from log shippers

No common shipper could feed a site: they send JSON, gzipped, with fixed headers, and the only call took CSV with a new key for each batch.

| a batch has one bad record | verdict |
| --- | --- |
| Store nothing and reply 400, as for CSV | Shippers drop a batch after a 400, so one bad line would cost thousands of good ones |
| **Store the rest and reply 200** | Chosen. The reply and the source's counts name the record |
| Store the rest and reply 400 | Built first, in the belief that every shipper drops such a batch. [syslog-ng sends it for ever](bugs/one-bad-line-stopped-syslog-ng.md) |

| how a retry is known | verdict |
| --- | --- |
| By `Idempotency-Key` | A shipper's headers are fixed |
| By the rules for files | They rest on a file's order, which batches sent side by side do not have |
| By the batch's content alone | Built first. It [lost equal batches, and doubled records that were cut into other batches](bugs/shipped-records-counted-wrongly.md) |
| Skip each record whose hash is known | It loses a retried packet whose two lines fall in different batches |
| **By the batch's content, and hold other repeats by their hashes** | Chosen. A record is known both with and [without the shipper's stamp](bugs/shipped-records-counted-wrongly.md) |

An independent tester shipped 60,000 records to a real peer, killed it at every ninth batch, and sent records again in batches of other sizes. By content alone, 98,096 rows were stored.
With hashes, 60,000 were, and 32,246 repeats were held.

A packed body is unpacked only up to its limit. Parsing and storing are one task of the ingest thread, so batches that wait stay in their files.

**Patterns.** Each follower must know every followed file, or it may take one for its own rotation. Sharing a list that changes would let a follower judge one file by two different sets.
So all followers start again when the set changes, by the same path as after a crash.

## Finding a hash

The hashes have no index, and a record's time is no key to them: it depends on `time_zone` and `map`, and for a line without one, on its arrival.

| option | verdict |
| --- | --- |
| Search at the record's time, and the last hour if it has none | Built first. It stored repeats twice |
| Search all of the sender's hashes | Two seconds a batch for each 100 million |
| Remember the zones and mappings, as [for files](record-hashes.md) | Another mapping, or a line without a time, still needs the search of all. Such lines are usual, since a shipper that takes syslog strips its header |
| A hash table or a Bloom filter on disk | A second file that must follow every commit, withdrawal and restore, with a random write for each record |
| Note which batches have each *stamp*: the digits of the first time in the text, as written | Built next, in 2b1d6c29. It was right, but writing and searching a row for each hash took a fifth of a batch's time |
| **Pack a batch's hashes into one value for each stamp** | Chosen. A hash takes 8 bytes, and writing and searching take 6% |

The stamp need not be the record's time, nor a time at all: equal texts have equal stamps, so a poor one costs only a longer search. A batch whose stamps are all new searches no hashes.
Wrapped records with no time in them share one stamp, and so are all searched.

## Speed

One peer with the options that ship, its whole process held to one core of a machine with a load of 45 to 80 on 32 cores. The figures are records for each second of that process's CPU,
in the fourth round of 300,000. The builds ran in turn. In the first round the compilers share the core, and every rate is 20,000 to 42,000.

| way in | before | after |
| --- | --- | --- |
| Gzipped JSON lines with eight mapped fields, in batches of 5,000 | 42,200; 45,800; 46,900 | 73,500; 83,800; 92,000 |
| Packet logs with ISO times, by syslog over TLS | 57,700; 66,100; 69,900 | 80,400; 105,300; 116,700 |

Single runs of the later build, in their third round:

| way in | records a second |
| --- | --- |
| JSON lines in batches of 1 | 58 |
| of 100 | 6,900 |
| of 50,000 | 110,700 |
| Packet logs wrapped in JSON, in batches of 5,000 | 54,300 |
| Syslog with one message in each TLS record | 55,700 |

So the aim of 100,000 is met by the largest batches, and by syslog in two runs of three. The changes were timed only together. These are their shares of profiles' samples:

| waste | share | now |
| --- | --- | --- |
| A time with microseconds or an offset went through `DateTimeFormatter`, and three patterns asked what kind it was | 16% of syslog | 2% |
| A tree was made of each JSON record, and searched some thirty times | 29% of 20 µs | 22% of 14 µs: `JsonPaths` picks the fields from the tokens |
| A row for each hash | 18%, and more in the commit | 6% |
| A packed body was unpacked twice | 3% | once |
| One pattern walked to the kernel's tag | 11% of 18 µs | 9% of 13 µs: `indexOf` finds where it can begin |

Both builds gave the same results for 200,000 seeded mutations of times, addresses, packet logs and JSON records, but for one: an object's key that comes twice now gives the fields of both.

**What bounds it.** Appending and committing in DuckDB take about 3.5 µs a row, so no way in can pass 280,000. A batch also costs 15 ms however small it is, which is 3 µs a record in batches of 5,000: DuckDB plans
three insertions and three searches, and commits. A quarter of syslog's time is still the patterns for the header. A scanner written by hand would repeat [every rule for cut and relayed lines](line-parsing-speed.md).

**A wrong guess.** Keeping the tree, but splitting each path once and remembering the last field, gained nothing.

A body of 4 GB once unpacked was refused in 0.08 to 0.36 s, and the process's peak memory grew by 1 MB.

## CSV and the collector

Both were suspected of having grown dearer since 3acf31bf. With the options for half a core, in turn, in the second round:

| records a second | 3acf31bf | now |
| --- | --- | --- |
| CSV in batches of 5,000 | 69,600; 77,500; 65,800 | 98,400; 104,900; 150,800 |
| NetFlow v9 | 128,200; 147,100; 108,300 | 111,900; 110,300; 109,100 |

CSV had not: before these changes it gave 72,300 against 71,600. Addresses then took 11% of its time, and trimming and times 4% each. Part of its gain is the optimising compiler's work on `RowWriter`.
The collector's decoding has doubled, from 1.4 to 2.9 µs a record, spread over counters, options, replies and the watching of exporters. Storing has fallen from 6.1 to 3.9, but a sixth of the third round still went to compiling.
