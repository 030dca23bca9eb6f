# Replaced blocklists counted towards the limit on size, and logs were dropped for them

**Fixed.** Lost data. It was found by an independent tester of the operator's commands.

**How it showed.** With a limit of 100 MB, a blocklist of 500,000 networks was replaced 24 times. Retention dropped 7,000 of the site's 20,000 flows, which took under 1 MB.

**Cause.** `Retention.fit` took all the blocks in use for those of the logs, with the 24 kept blocklists and the ledger among them.

**Fix.** It leaves out the blocks of those two tables.

**Test.** `RetentionTest.blocklistsCostNoLogs`, which fails without the fix. `norDoTheBookmarksOfAQuietFile` does the same for the ledger, which has a bookmark for each batch of a followed file.

**Cost.** Reasoned: one more statement a minute. The file can pass the limit by the size of those tables.
