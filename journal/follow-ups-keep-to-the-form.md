# The console's follow-ups, saved scopes and sign-outs

Three leaks in the console had one shape: something that the analyst had decided was kept in one place, and read from another.

| seen in a browser | cause | rule |
| --- | --- | --- |
| After choosing *our own logs*, a drag across a chart or *Ask again* went to every site. *Ask again* also brought back a removed list | A follow-up took all from the earlier question | It goes only where both that question and the form allow (`confinedTo`), and takes no list that has been removed |
| Other SQL under a saved name kept the list and lost the scope, so excluded sites got the list | The scope was not among the terms that are kept unseen | It is now, and `local` too. A list that is taken over unseen is confined to its old scope by the same function |
| A tab that was at another page missed a sign-out, and came back with its token and drafts | Signing out was a broadcast | The browser keeps a mark of the last sign-out, and a tab whose work has another mark erases it before it reads anything |

**Not chosen: the form's choice always wins.** A pivot from a local answer holds a real address of an own host. Choosing *every site* for the next question would then send that address to the pact.
So the narrower wins, in both directions.

**What it cost.** A follow-up whose sites and the form's have none in common asks nothing, and says so. So does *Ask the missing sites* if the form names only others. Signing out ends every tab, whichever token it has.

A watch was shown as a green "answering" whatever its warnings were, such as a test that can never match, or a gap. They are now in the list, the details and each report, and `muster standing list` has a column for them.
A webhook still hears of warnings only with rows. An event for each change of warnings was not built: in a large pact the gaps differ at nearly every tick.

**Tests.** `FollowUpsIT`, `SavedWorkIT` and `MishapsIT`. Each of the eleven new cases failed before the change.
