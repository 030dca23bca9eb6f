# One stray old row silences the warning about a window

**Fixed.** Wrong answer. An independent model that reviewed the causes of the finds found it, at 6c7137c4.

**How it showed.** With an hour of logs, a question over five days has `partial_window`. After one row that is six days old it has none,
even for an empty `firewall`.

**Cause.** The warning went by the manifest, which has only the oldest and the newest record of both logs together.

**Fix.** Each site says whether a log that the question reads has no record in some or all hours of its window. Times for each log were rejected: they would
not tell a stray row from a whole log. Peers of 0.2.0 could not check a new signed field, so this one is unsigned, and serves only the warning.

**Test.** `SiteStoreTest.aStrayOldRowDoesNotMakeALogSpanAWindow` and `WarningsIT.aQuestionAboutAnEmptyLogWarnsOfItsWindow`.

**Cost.** A log that was merely quiet for an hour warns too. A site takes a statement for each new hour, and for a silent one after each batch. A site of 0.2.0 is judged as before.

**Attempt to break it**, by an independent model tester of the fixes. The warning came, also in a pact with sites of 0.2.0.
