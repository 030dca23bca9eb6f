# A site that is starting is asked for queries that no longer need it

**Open.** It costs the site work, and changes no answer. `RestartsTest` shows it.

An aggregator asks a starting site again and again for as long as it holds its role, because the root may yet need that site. Nothing tells it that the root has begun a round with the sites that it has. So a site that becomes ready in a surge computes for every open query, also for those that can no longer use its rows.

The rule that stopped the asking was lost when the dataflow was rebuilt in b41328118. Its test went on passing, because it looks only at the time after the first report of a reducer, and that report used to end the query. Checks made that time longer, and the test now counts three requests in it.

An aggregator cannot go by its assignment, which comes before the round and may be followed by another round with more sites. The root must say whether it still wants sites, and that is a change of the wire.
