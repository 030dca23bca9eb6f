# Changing a standing question's interval discarded its waiting alerts

**Fixed.** Lost alerts. An independent model tester of the clients and connectors found it, at 6c7137c4.

**How it showed.** An event waited for a failing webhook. After `muster standing start NAME --every 2s` it was never posted, nor was any later one, and the problem was gone.

**Cause.** The command took a missing `--webhook` for the wish to have none.

**Fix.** The webhook and its secret stay, unless `--no-webhook` is given.

**Test.** `StandingQuestionsIT` starts its question again without the option, before the first news.

**Cost.** A script that removed a webhook by leaving it out needs `--no-webhook`.
