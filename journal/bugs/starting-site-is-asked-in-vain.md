# A site that was starting was asked for queries that no longer needed it

**Fixed.** It cost the site work and the pact time, and changed no answer. `RestartsTest` has the case.

An aggregator asked a starting site again and again for as long as it held its role, because the root might yet need that site. Nothing told it that the root had begun a round with the sites that it had. So a site that became ready in a surge computed for every open query, on cold code, and those queries waited for it.

The rule that stopped the asking was lost when the dataflow was rebuilt in b41328118. Its test went on passing, because it looked only at the time after the first report of a reducer, and that report used to end the query. Checks made that time longer.

**The fix** turns the rule round. An aggregator asks each site once. It asks those that were not ready again only while the root says that the sealed sites do not meet the terms (`wants_more_sites`).
