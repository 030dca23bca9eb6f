# A join with every member's blocklist is refused only at its deadline

**Partly fixed.** Owed answer. An independent model reviewer listed it in an audit of 6c7137c4, from the project's own runs.

**How it shows.** At 3,000 sites, one held-out question of this kind was refused 28 times of 28, each after 20 s. It has not run since.
It was not read for this fix, so we do not know whether the fix reaches it.

**Cause.** A join that needs each site's listing [sends 3.5 million wide networks to every reducer](../full-size-reducers.md). The estimate for a typical site does not call that `too_expensive`.

**Fix.** Under an aggregate, `MatchNetworksBeforeListings` splits an inner join in two. The addresses meet the distinct networks, so a wide one is broadcast once.
The matches are grouped by network, and then meet the listings, which are only rehashed. The plan has no new kind of part, and the hunt's plans are unchanged in 905 drawn questions.

Twelve full-size logs, each under 40 names, stood for 480 sites in one process. For flows and bytes by listing site, the work of all 64 partitions took 10.9, 9.2 and 9.5 s before,
and 4.4, 3.0 and 3.3 s after, with the same rows. The runs alternated, on a busy machine. Nothing has run at 3,000 sites.
There the estimate for the test's question by port falls from 28 to 22 s, so it may still miss its deadline. By network it falls from 17 to 5 s.

**Cost.** Such a question has one or two more stages. Each site sends its networks twice, which is 77 kB more for a full-size list.
Where a site is charged for what it sends, and not for the answer, that is about 8,900 more disclosed rows.

**Test.** `PlanShapeTest.aJoinWithEveryListingIsNotBroadcastOrIsTurnedAwayAtOnce`. `RewritesTest` compares the rows with PostgreSQL's, and fails if the networks are not made distinct.

**Still open.** Every wide listing is still broadcast for an outer join, a join with no aggregate directly above it, and one whose matches are told apart by an address or an exact time.
`PlanShapeTest.aJoinWithEveryListingByAddressIsNotBroadcastOrIsTurnedAwayAtOnce` shows it. Such matches hardly merge, so the rule would bring all those of a wide network to one reducer,
and groups by address would then have to send every pair on. A first version did take `b.added_at < f.ts`, and at 12 sites its partitions' work rose from 0.8 to 1.1 s.

Two ways to turn these away were weighed, and not built. The asker could trust its likely estimate, but that assumes 20,000 listings if it has none, and that a twentieth are wide, so pacts with short lists would lose answers.
The root could add up the broadcast rows of its first seals, but no run has measured how many a reducer can take.

**Independent attempt.** A model tester's 89 random questions matched PostgreSQL, 53 of them under the new rule. But the rule can nearly double what a site is charged: one with 1,500 listings and the default policy declined the eighth such question of an hour, where it had answered all ten. We keep the rule, since large pacts got no answer at all.
