# In a scope of two, the other site could change the asker's rows

**Fixed.** Wrong answer, under the default terms. A model tester listed it among the limits that are faults.

**How it showed.** In a pact of six or more, a question for the asker and one other site had 1 of its 5 steps checked, and the warning `unchecked`. A root in a wider scope could bring that about by calling all others missing.

**Cause.** An asker may see no other site's rows, and no third member is addressed.

**Fix.** In just that scope the asker checks, and the other site charges all the rows that it sends as disclosed. The site works that out from the signed query, and not from its root's word. Any other answer with an unchecked step is refused.

| other options | why not |
| --- | --- |
| Refuse every such question | It loses look-ups, which cost the budget next to nothing |
| A checker from outside the scope | It would learn a question that was not for it |
| The asker does the last step | It must read the same rows, so it costs the same budget |

**Test.** `FalsifyingMemberIT.noAnswerIsFalseInAScopeOfTheAskerAndTheLiar`, `SignedAnswersIT.inAScopeOfTwoTheAskerChecks` and `andPaysForAllTheRowsThatItIsShown`, and `AnswerInspectorTest.itRejectsAStepThatNoCoveredSiteCouldCheck`.

**Cost.** In such a scope, a contribution above the budget for disclosure is declined, such as the 20,000 sources of that test. It needs a grant or a third site. A wider question [was refused](two-sites-of-a-version-get-no-answer.md) if only the asker and one other were alive.
