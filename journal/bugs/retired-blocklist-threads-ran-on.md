# A reload put half a blocklist in force, or brought a removed one back

**Fixed.** Wrong answer. An independent model tester who followed up others' leads found both, at 6c7137c4.

**How it showed.** A reload began a second fetch beside a slow one, and the second broke off. 5,089 of 10,000 networks were then in force.
A file of a million entries was being read when a reload removed it. The right list was stored, and then the removed one over it, for good.

**Cause.** Each change of the blocklists replaced all their threads, and `Poller.close` gave up waiting after 2 s.
The old fetch renamed the new one's unfinished file, and the old loader committed after the new one.

**Fix.** `Poller.close` returns only when the last step has ended. `Blocklists` keeps one loader for the peer's life, and one fetcher for each URL, and a reload changes only what they work on.
The loader commits only a list of the files that are wanted at that moment. A removed feed's download, and the reading of a removed file, are cancelled.

**Test.** `BlocklistsTest` reloads amid each part of a download, and amid a reading.

**Cost.** A reload waits for a list that is being committed.
