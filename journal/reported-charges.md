# Metering what the sites charged

## The problem

A token's share and a standing question's pace came from an estimate at the asking site: its own ledger, the plan, and the answer's length. Model testers had a token with 10% take 92 to 98% in three ways.
It [asked only other sites](bugs/token-passes-its-share-at-other-sites.md), [had its questions refused](bugs/refused-questions-cost-a-token-nothing.md), or [lived at a site without limits](bugs/share-is-void-at-a-generous-site.md).
[A burst or a restart](bugs/share-was-an-estimate-in-memory.md) did it too.

## The design

A question of such a token, or a tick, is *metered*. Each site puts one number in its reply: the largest share of any hourly budget that it has charged, to two digits.
Aggregators and the root pass on the largest, with its site's name. Other questions carry nothing, so the hunt pays for none of this.

The number rides on reports that go anyway. It gets a report of its own only when it has doubled and is over 0.1%, which is at most ten times for a role. That is for the dashboard that gives up before the deadline, whose question never has a result.

| option, on paper | why it lost |
| --- | --- |
| mend the estimate for each case | It cannot know another site's rows, limits or grants |
| each site keeps an account for each token, and declines | Exact, and no reports. But the dashboard would get an answer without the one site that has its rows, in place of a 429, and ticks would still need a cost |
| keep the worst case charged unless a result says otherwise | A look-up without a `LIMIT` can cost 25%, so one cancelled panel would stop a token for an hour |
| turn a question away while others could use up the share | Two such panels of one dashboard could never both be refreshed |
| wait for the share after the pact's line, query by query | The bounds are tighter, but a burst would hold other analysts' places |
| amounts in place of shares, against the default budgets | A strict site's budget could still be used up |

## Whom to believe

The largest of 3,000 reports is one member's word. For a token we take it, since the promise is about each site, and the 429 names that site.
For a tick we do not: a member that reported 100% would have every watch in the pact asked once in two hours. So a report counts only up to the plan's bound, or the asking site's own charge.
That leaves a liar what it had before by inventing rows. A tick can still use up a much stricter site, which is then named as declined.

## What it costs

- Shares add up the dearest site and budget of each question, so a token whose questions are dear in different places stops early.
- A token's questions without a small `LIMIT`, and its first passes, run one at a time under a share of up to 25%. Any question sets 1% aside, since a plan does not bound work. A burst of questions that each take more than that in work, or at a stricter site, can still pass the share.
- A charge that is made after the question was cancelled, or whose aggregator dies, is not reported. One that is under twice the last report is lost with a cancellation.
- One synced file for each change of a token's spending, off the question's path.
