# A site with under 1 GiB free refused to spill anything

**Fixed.** Owed answer. An independent model tester found it.

A question that had to spill a few megabytes failed at every site with less than 1 GiB of free disk.

**Cause.** `Spool` kept a fixed gigabyte for the site's own logs, whatever the size of the disk or of the rows.

**Fix.** Spilled rows leave the logs as much room as they take, beyond the store's reserve of 32 MB. A gigabyte is still enough.

**Test.** `SpoolTest.aNearlyFullDiskTakesRowsThatLeaveTheLogsAsMuch`.

**Cost.** On a nearly full disk, questions can take half of what is left, until their rows are collected.
