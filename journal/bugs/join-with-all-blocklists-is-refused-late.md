# A join with every member's blocklist is refused only at its deadline

**Open.** Owed answer. An independent model reviewer listed it in an audit of 6c7137c4, from the project's own runs.

**How it shows.** At 3,000 sites, one held-out question of this kind was refused 28 times of 28, each after 20 s. It has not run since.

**Cause.** A join that needs each site's listing [sends 3.5 million wide networks to every reducer](../full-size-reducers.md). The estimate for a typical site does not call that `too_expensive`.

**Test.** `PlanShapeTest.aJoinWithEveryListingIsNotBroadcastOrIsTurnedAwayAtOnce`.

**Still open.** The planner could broadcast only the distinct networks, and join those that match with their listings afterwards. That has not been tried.
Two ways to turn it away were weighed, and not built. The asker could trust its likely estimate, but that assumes 20,000 listings if it has none, and that a twentieth are wide, so pacts with short lists would lose answers.
The root could add up the broadcast rows of its first seals, but no run has measured how many a reducer can take.
