# A restart forgets an upgraded blocklist's shape

**Open.** False all-clear. A model tester found it by reading, and a test shows it.

**How it showed.** The first change of a file that 0.4.0 loaded is an error in the form of CSV, and is refused. After a restart it comes into force.

**Cause.** [The shapes that are read after an upgrade](error-replaced-an-upgraded-blocklist.md) are only in memory, and the file that told them is gone. The same holds for a file that changes while the peer is down.

**Fix.** None yet. A bookmark is stored only with a batch, and withdrawals go by the batch that has the list's bookmark. One under another name was not tried.

**Test.** `BlocklistsTest.aFileThatWasRefusedAfterAnUpgradeStaysOutAfterARestart`, which is expected to fail.
