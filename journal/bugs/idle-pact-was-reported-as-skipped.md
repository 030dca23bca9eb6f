# Under a root of 0.2.0, ticks were reported as skipped though nothing had been stored

**Fixed.** Other. An independent model tester of standing questions found it.

**How it showed.** Two of five idle sites ran 0.2.0. A question with 1,000 rows was asked 52 times for 23 ticks, and posted `skipped` within 35 s. No row was missed.

**Cause.** A site's last batch was forgotten whenever it told of its late records, so under the next old root it seemed to have stored one. And an old root was always taken to have dropped some word of late records.

**Fix.** Every site's last batch is kept. An old root counts as having dropped something only if a batch has changed, or if the sites were asked about more than the last interval.

**Test.** It went with the fix in 0.4.0, which does not talk to 0.2.0.

**Cost.** A question's file holds a name and a number for each site.
