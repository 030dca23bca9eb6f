# An asking peer rejected an honest root's answer

**Fixed.** Availability. A model tester saw it twice, in a surge on four sites.

**How it showed.** The asker logged "A step has not been confirmed", dismissed the root, and began again with little time left.

**Cause.** The two had different rules. When every other checker was overdue, the root passed a step on one confirmation. The asker demands two for the root's own steps, unless one is from the member that it expects.

**Fix.** `Confirmations` has the one rule, and the root applies it before it packs. While an overdue checker is still at work, the root waits for it, and backs the role up. If they have all gone, it resigns, so that another root can do without their sites.

**Test.** `RoleScriptsTest.aRootAwaitsSlowCheckersRatherThanSendWhatTheAskerWouldReject`.

**Cost.** None on the usual path.
