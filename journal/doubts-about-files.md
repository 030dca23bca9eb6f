# Doubts about files: copies, cut values, the repeated hour and missing captures

## The problem

Four pairs of ordinary histories give the same bytes. Holding had been tried for the first three, and kept ordinary rows out of answers: true retries in 6 of 8 seeds of `OrdinaryRotationsTest`,
the polls of every second year, and the last row of six whole tables. Storing them in silence gave wrong counts.

## The rule

The likelier reading is stored, and a gap says so.

| case | doubt | span | ends |
| --- | --- | --- | --- |
| An equal line across a rotation, or in another year | `possibly_repeated`, with the count | its second | with its batch |
| A table's last value without its newline | `possibly_cut` | its second | when the line is imported whole |
| A blocklist's last address that could take another digit | `possibly_cut` | every question on the list | with the next list |
| A line of the repeated hour that only its file's edge places | `assumed_time` | both readings of the whole run | with its batch |

The bound of 300 retried lines is deleted. It was the longest burst in the tests, and held a true retry of 900. A copy after a pause of two seconds is still held, since no retry follows a pause.
A last value that is a word of the schema, such as `drop`, gets no doubt: cut, it would not be one.

**A hole between two captures** is no doubt, since the sequence numbers prove it. It had been left out because a third file may fill it. `CaptureSeries` keeps each exporter's runs of numbers in a bookmark, and takes a gap back when its files come.
Looking only within one command would have needed no bookmark, and would have missed the hourly job that imports each capture by itself.

## What it cost

- A rotation that falls between a packet and its retry has a doubt for that second, though the rows are right. Every rotation in `FlagshipOverRealLogsIT` does, by design.
- A typed blocklist that ends in `192.0.2.1` without a newline puts a warning on each question about it, until the newline is added.
- Captures that are imported to fill two outages of a collector get a needless gap between them. So may two devices behind one address, and an exporter that restarts between two files.
- Each capture adds a batch for each exporter, with the bookmark.
- About 95 lines for the doubts, and 200 for the captures.

## A wrong guess

A cut line's doubt was expected to go with its batch, which the grown line withdraws. But a line that only gains its newline is an equal copy, and withdraws nothing. That import takes the gap back instead.
