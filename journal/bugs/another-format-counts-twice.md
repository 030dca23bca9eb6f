# Flows that came again in another format counted twice

**Fixed.** A wrong answer. A model tester showed it at 4152a8b68.

**How it showed.** One file of nfcapd was imported from `nfdump -o json` and from `-o csv`. 2,233 of its 2,285 flows were doubled. So were Zeek's, if their members came in another order.

**Cause.** A record was known by the hash of its text or of all its values, within one kind of log. The CSV lacks the milliseconds.

**Fix.** An import also seeks each new flow among the stored rows, from whatever source (`EqualFlows`). If one has its addresses, ports, protocol and counts, and its time with or without the fraction, the record is held as `repeated_records`. Each stored row accounts for one record.

**Not chosen.** Skipping it: a second router that counts whole seconds gives the same values. Any time within the second: two routers that are a few milliseconds apart would have all their common flows held. A coarser hash with each record: rows of collectors and of 0.4.0 have none.

**Wrong guess.** That equal values are always suspect. Two sFlow samples of one transfer are equal, and an older test lost one to the held area. A single packet without a duration is now left alone.

**Test.** `OtherFormatTest`. Its first case was expected to fail, and three more failed before.

**Cost.** An import reads the stored flows of its own time, if there are any. Its first form joined each record with every row of the same ends, and an older test of a flood then took over 100 GB outside the heap, until the kernel ended it. Each row is now found once, and at most 200,000 for a batch.
Two devices that count whole seconds and see one flow have it held, unless they are named with `--device`. A running source does not seek its records in this way, and nor is a firewall's row sought, since retried packets are equal.
