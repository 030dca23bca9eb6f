# One stray old row silences the warning about a window

**Open.** Wrong answer. An independent model that reviewed the causes of the finds found it, at 6c7137c4.

**How it showed.** With an hour of logs, a question over five days has `partial_window`. After one row that is six days old it has none,
even for an empty `firewall`.

**Cause.** The warning goes by the manifest, which has only the oldest and the newest record of both logs together.

**Fix.** None has been tried. Times for each log need new signed fields in the manifest, which peers of 0.2.0 cannot check. They would still
not tell a stray row from a quiet log.

**Test.** `WarningsIT.aQuestionAboutAnEmptyLogWarnsOfItsWindow`, which is expected to fail.
