# Warnings, and a policy that lasts through an incident

## The problem

In a planted flood, the victim alone declined to list its 20,000 sources, and the answer was 0 rows at 91.6% coverage. A top 20 with `array_agg(DISTINCT dst_port)` was declined by
every site, with the advice to lower a `LIMIT` that made no difference. A look-up of last month gave 0 at sites with 40 minutes of logs. The only warning was one that came with every question.

The options were argued, and not measured against one another.

## Warnings

The asker finds doubtful tests in the bound tree, because the rewrites drop some comparisons and add their own. Only the root has the manifest. So the query carries a few bytes of `Cautions`,
and the root turns those that apply into warnings. Sites do nothing for them. Of the cookbook's 27 recipes, 9 now warn of masking.

A look-up of a public address still does. Only a site knows whether the address is its own, and to say so would unmask it.

## The policy

The hourly limits are what keeps a member from pooling another's records, so none of them was raised.

| need | option | verdict |
| --- | --- | --- |
| 20,000 sources | Make outside addresses free | Whom a site talks to is the very thing that is limited |
| | Let any question take 10,500 rows | Built first. `AuditedPolicyTest` then got a page of raw records that it must not, and one careless question could take 87% of the hour from all of a site's analysts |
| | **Only a result of one column of addresses** | Chosen |
| Arrays | Bound a set of ports by its bitmap | 8 KB a row, so 160 KB for a top 20 |
| | **Announce the answer's length in bytes** | Chosen. All that the asker learns passes through that text, and the root withholds a longer one, as it does for rows. The top 20 costs 402 disclosed rows at a site of full size |
| More, for a time | New limits for each asker | Six numbers to get right during an incident |
| | **One factor** | Chosen |

## What is left

A chart of the top ten sources by minute costs 189 disclosed rows in its three passes, at full size. So one such panel fits in the default if it refreshes once a minute, and then leaves almost nothing.
Ten need a grant, or a refresh every quarter of an hour. Most of each refresh repeats what the asker knows, but a site cannot tell that: it sees its contribution, and never the result.

The list of 20,000 takes 10,000 of the hour's 12,000 rows at the victim. After a busy hour it needs a grant too.
