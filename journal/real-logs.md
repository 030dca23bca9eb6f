# Real logs in

## Following a file exactly once

The place in the file is committed in the same transaction as the rows, and is the follower's only
state. After any error it starts again from there, so recovery from a crash is also its everyday path.

The harder question is which file that place is in. Names move, inode numbers are reused, and
compression makes a new file. So a file is known by a hash of its first 1,024 bytes, unpacked.

Two faults turned up in tests.

- A random mix of writes, rotations and restarts reported a malformed line that was never written.
  The file had been truncated and refilled under the reader. The rows were rightly thrown away, but
  the fragment had been counted already. Lines are now parsed only after the check for truncation.
- The test that kills a real peer passed, but took 58 s. I blamed the machine's load, until a second
  run took as long. The follower waited two seconds on every rotated file for late writes, even on
  files long finished. It now looks at when the file last changed, and the test takes 16 s (c994cf3).

## What a row means

Zeek and Suricata write one record for both directions; NetFlow mostly writes two. One row with the
originator's counters would lose 96% of the bytes in the Zeek sample. One row with the sum would
credit a download to the client. So a record gives a row for each direction, and sites with different
sensors can be added up. A connection with no reply gives one row, or the victims of a scan would
appear as sources.

Sampled counters are stored as sent. A scaled figure would be an estimate inside an answer that claims
to be exact. The rate got a column of its own later: see [two-way-logs.md](two-way-logs.md).

## The NetFlow decoder

It is the project's own, since the Java decoders that exist are copyleft or cover little. Version 5
is decoded as a fixed version 9 template, so all three versions share the handling of time and of
counters.

- Every sample gives what `src/test/resources/samples/SOURCES.md` says. I guessed wrongly that the
  one labelled "invalid" in version 9 would give nothing: it holds two sound flows.
- softflowd's export of a capture, in versions 5, 9 and 10, gives the same flows, packets and bytes
  for each protocol as nfdump reads (`RealLogsIT`).
- Jazzer ran 1,000,000 inputs in 82 s, with no crash or hang (`scripts/fuzz netflow`).

## Speed

`IngestBenchmark`: NetFlow v9 over UDP to a real peer whose whole process is pinned to one core,
with a query over the last five seconds once a second. The machine was shared, and other programs
used that core too. These are all the runs.

| offered a second | for | compilers | load | stored a second | of the core | median query |
| --- | --- | --- | --- | --- | --- | --- |
| 200,000 | 30 s | both | 46 | all | 59% | 213 ms |
| 200,000 | 60 s | both | 87 | all | 53% | 244 ms |
| 300,000 | 30 s | both | 185 | 243,516 | 61% | 2,369 ms |
| 200,000 | 60 s | quick only | 50 | 199,603 | 100% | 823 ms |
| 300,000 | 30 s | quick only | 64 | 140,750 | 80% | 1,024 ms |

`muster peer` has both compilers, and meets the goal of 200,000. The peers of a test pact have only
the quick one, and just miss it; the benchmark now asks for both. At 300,000 the peer did not get a
whole core, so those rows do not show its limit. They do show that under overload some loss is the
kernel's, and is not counted: 378,000 records in the third run, beside 1,317,000 that were counted
as `queue_full`.
