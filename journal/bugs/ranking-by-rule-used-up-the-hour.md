# A ranking that showed `rule` used up the hour

**Fixed.** An independent model tester of the fixes found it. It came with 498db3413 and 0c7b4dde2, and no release has it.

**How it showed.** A top ten of `src_ip, rule` cost 400 disclosed rows, so every site declined its 30th refresh in an hour, and then
other questions too. `EXPLAIN` said `may_be_declined` on a fresh budget.

**Cause.** The asker announced 1,600 bytes whatever the `LIMIT`. Sites charged those as if a plan had packed an address into each two of them.

**Fix.** The first guess is 72 bytes for each row, from 320 to 1,600 in all. That alone would leave a top ten at 180 rows, and one with long
rules beyond the hour again. So a text that shows as it is stored (`Detail.TEXT`) costs an address for each eight bytes of the answer,
which is the shortest that one can be written. The other columns' addresses are added. Lists and computed texts keep the old rate, and
`disclosed_bytes` still counts every byte. The top ten now costs 50 rows. `EXPLAIN` takes rows with free text to be of that likely length.

**Test.** `DisclosureTest.aShortAnswerWithFreeTextIsCheap` and `AuditedPolicyTest.aDeclineIsForeseenForFreeTextOnlyIfTheAnswerIsLikelyToBeLong`.

**What it cost.** A short answer with longer rows than guessed is asked for twice. Without a `LIMIT`, `EXPLAIN` still warns of counts by
`rule`, because the plan does not say how many rules there are.
