# One member could make its own 429 believed

**Fixed.** `hostile-member --seed 37` found it, where it cost 1 answer of 80.

The asking peer believed a single root's 429 if it had itself seen a long queue, so as not to add a second root to a real overload. But eight open queries can make a long queue. In this seed a member sent its own backdated queries, and then said as a root that the pact was overloaded. The seed passed before steps were checked, presumably because that member's queries ended sooner.

One root is now believed only if the pact has also been busy: several neighbours are behind, or over 140 queries are open or were just turned away. Otherwise a second root must say the same. A member that really does load the pact that far is still believed.
