# Two answers that differ by one missing site give its totals for widespread addresses

**Known limit.** Security. It is older than scopes.

**How it showed.** On twelve real peers with the default policy, a tester asked for the bytes of each address that ten sites had seen. It then used up its `statistics_bytes` at one site
with questions for that site alone, and asked again. The site declined. The difference was that site's own totals for 200 addresses, after 6 s and at the price of statistics.

**Wrong guess:** that scopes had made this possible. A site is charged for no more than it contributes, so `WHERE site = '…'` in a question for all uses up just one site's budget too.
With that and no scope, 3acf31bf gave the same 200 totals, all exact, in 58 questions and 13 s. So a scope releases nothing here that the policy would not otherwise, and to charge scoped questions
to a budget of their own would close nothing.

**Cause.** Answers are exact, missing sites are named, and totals for widespread addresses are cheap. Any absence then allows the subtraction: another budget, a short deadline, or a restart.

**What cannot be told.** When the site decides whether to give its rows, these two histories are the same:

1. An analyst refreshes the totals all day, and the site is in every answer. Nothing can be traced to it, and the default policy owes those answers.
2. The site is missing from the next answer. The first then shows its own totals, and should have been charged as disclosure.

By the time they differ the first answer has left, and the second is made without the site.

| option | verdict |
| --- | --- |
| Charge all such totals in full | It ends the subtraction, by declining the first history too. Each site would pay for the whole of each flagship's result |
| Give them a budget of their own | A site that has run out of any other budget is missing all the same |
| Refuse them if a site has declined | One strict site would end the flagship for everyone, and a site that is down or late gives as much |
| Add noise | Answers would not be exact |

These were argued, and not built. The yield is bounded by `statistics_bytes`, which a site can lower, and is only of addresses that ten sites saw.

**Test.** `AuditedPolicyTest.anAskerCanHaveASiteInOneAnswerOfWidespreadTotalsAndMissingFromTheNext` pins the site's part, with no scope.
