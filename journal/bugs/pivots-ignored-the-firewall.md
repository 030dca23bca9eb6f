# Pivots from a firewall's answer searched only flows

**Fixed.** Wrong answer. An independent model tester of the console found it in Chromium, at 6c7137c4.

**How it showed.** An address with 900 drops was seen by no site, at full coverage.

**Cause.** The pivots' SQL always named `flows`.

**Fix.** It names the logs that the answer read, or both if that is not known.

**Test.** `WholeQuestionsIT.aPivotSearchesTheLogsThatItsAnswerRead`.

**Cost.** None.
