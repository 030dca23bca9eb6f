# Smaller faults of the console

**Fixed.** Misleading words. Model testers found them at 4152a8b68, and a second one found at ba8d0281d which of them still showed. The tests run in Chromium, and are in `PlainWordsIT`.

| how it showed | cause and fix | test |
| --- | --- | --- |
| A watch with invalid SQL, or with a red list for the pact, was accepted | Its question was saved as a draft, which nobody checks. The peer now refuses a new watch that it cannot plan. The page saves with `to_watch`, so that a refusal changes nothing. A watch that exists can still be given other settings while its list is away | `aWatchThatCouldNeverBeAskedIsRefused` |
| A mistake after a parameter was at column 71 of a line of 54 | The peer counted with the values in place. The first fix only dropped the underline, and left the number wrong for every client. The peer now places the mistake in the text as it was given | `aMistakeAfterAParameterIsShownWhereItWasTyped`, `QuestionParametersTest` |
| A pivot from `now() - '10 minutes'::interval` covered all time | One spelling of an interval was known. Casts, fractions, several parts and clock times are now read too | `aPivotKeepsARangeThatIsWrittenAsACast`, `cases.js` |
| *Sources* kept "no gap" after its peer had frozen | The first fix renewed it every 15 s, but waited 45 s for a reply, and never replaced a table that had a filter. It now asks for the counts every 2 s and waits 5 s, and a failure replaces everything | `aFrozenPeersSourcesAreNotLeftInViewUnderAFilter` |
| *Sources* showed a sound named list as "stored 0", and *Health* called a stale one "logs" | A list is polled as a source is. It now shows its rows, and the problem speaks of sources | `aNamedListIsShownWithItsRowsAndIsNotCalledALog` |
| A refused token got advice on headers and no form to sign in, and an expired one was called revoked | The page showed the peer's sentence for programs. Any call that is refused now brings up the form | `aTokenThatIsRefusedAtWorkIsReplacedBySigningIn` |
| After an edit, *History* did not bring back the open answer's SQL | A link to the present address keeps the browser's entry, which has the edit. It now opens a new entry, and Back returns to the edit | `historyBringsBackTheSqlOfTheOpenAnswer` |
| Changing a watch's SQL emptied its name | The name was offered only for unchanged SQL. *Watch* now offers it, and says what it replaces. *Save* still does not, since the editor may hold a quite different question | `aWatchKeepsItsNameWhenItsSqlIsChanged` |
| A feed that took 55 s was reported as failed, and then added | The page waited 45 s, and the peer two minutes. The page now waits longer than the peer | `thePageWaitsForAFeedLongerThanThePeerDoes` |
| *Sources* showed a gap from 1969 | An unknown start is called so | `aGapWhoseStartIsUnknownIsNotDated` |
| The audit showed 0 rows where it had no count | It says nothing | `theAuditShowsNoCountWhereItHasNone` |
| *Compare* called unasked sites "not a member" | It says "not asked" | `aSiteThatWasNotAskedIsCalledSo` |
| The *Open* box rejected `answer ID`, as the command line prints it | It takes that | `theOpenBoxTakesAnIdAsTheCommandLinePrintsIt` |

The last five tests were written after their fixes. Those of the gap and the audit give the page a made-up reply.

**Cost.** A program must add a named list before it starts a watch that reads it. While *Sources* is open, it makes two cheap calls every 2 s, and asks its local question every 15 s. A question with parameters keeps its written text in memory until it is answered.
