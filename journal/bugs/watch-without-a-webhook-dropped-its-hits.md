# A watch without a webhook dropped its hits

**Fixed.** Lost data.

**Found by** a model tester, on real processes.

**How it showed.** A sweep found 2,000 contacts, and seconds later only 1,000 could be read. The console's list showed "answering" and "0 rows", also after a sweep had failed.

**Cause.** Each part of a report counted as one of the 20 events that are kept. The list showed only the last tick.

**Fix.** Reports are kept or dropped whole, apart from other events, and `dropped_reports` counts them. The list shows the last news, and a failed sweep.

**Test.** `OutboxTest`, and `ConsoleIT`.
