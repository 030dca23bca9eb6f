# What two colluding members can take

[A later rule](bounding-an-accomplice.md) bounds what they take of all sites together.

**The problem.** An asker alone learns about 1% of what a median site logs. With one accomplice it could take 4 GiB an hour from every site. At 16 bytes a record that is 224 hours of a median site's logs, so more than it keeps.

**The cause** is that a site cannot tell who will see its rows. The asker draws the query's key and appoints the root. The root appoints the aggregators and the reducers. Rank cannot be enforced, since peers disagree about who is alive.
So an accomplice that is made root can name itself, and only the bytes that leave the site bound what it gets.

An analyst in the hunt's steady phase asks 126 questions an hour. The sizes are from [giants](giants.md) and [disclosure](disclosure.md), and the rest is worked out from them.

| site | records an hour | an honest analyst takes | bytes for each record logged |
| --- | --- | --- | --- |
| the mean one | over 1.2 million | 6 MB | up to 5 |
| the largest | 6 million | 17 to 26 MB | 3 to 4 |
| under a flood | 5.2 million | 43 MB as a giant, and up to 110 MB | 8 to 21 |
| the largest, in `checks/policy` | 6 million | 387 MB | 64 |

| option | a pair gets, in hours of a median site's logs | verdict |
| --- | --- | --- |
| A budget for each asker and aggregator | 224 | The first idea. It does nothing, since the accomplice can be the reducer behind an honest aggregator |
| Budgets for each asker and slot, and each asker and root | 2 to 5 | Each must still hold one flooded site's question. A small pact has few slots, so honest askers would fill them |
| A small budget for rows with two addresses, or an address and an exact time | 224 | Filtered counts spell out the same records. Only bytes bound that, as for [disclosure](attacking-the-policy.md) |
| 12 bytes for each record that the site has logged in the hour | 0.75 | It is the only one below what the site logs. But it declines a flooded site, which is the one that the pact most needs, and any question that moves an hour's records or reads a week |
| The same, raised by the number of distinct sources | any | The pair can spoof sources |
| **A fixed 512 MiB** | **28** | Chosen. It is the least power of two that keeps what security.md promises honest askers |

**This is a miss.** The default is eight times tighter, and a pair can still take more than a median site logs. No limit on bytes can come near the lone asker's 1%, because an honest hour already moves about 30% of the information in the logs.
security.md gives the bound, and the setting with which an ordinary site gets below its own volume.

**What would close it** is roles that neither the asker nor the root can choose, so that an accomplice sees its 32nd of a budget, together with plans that send less from flooded sites.

**What it cost.** One asking site can have ten questions of the largest size in an hour, where it could have 85. Neither the hunt nor `checks/policy` was run again at full size under the new limit.
