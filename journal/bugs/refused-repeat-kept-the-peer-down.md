# A restored peer could not start if a repeated withdrawal was refused

**Fixed.** Crash. An independent model tester of the promises found it, at 6c7137c4.

**How it showed.** After 24 blocklists had been withdrawn, the restored peer exited at every start.

**Cause.** The last was in force in the backup, which no longer kept a list to go back to.

**Fix.** A repeat is never refused. The site goes on without a blocklist, and logs that.

**Test.** `WithdrawalTest.aRepeatIsNotRefusedForWantOfAnEarlierBlocklist`.

**Cost.** The operator must send the list again.
