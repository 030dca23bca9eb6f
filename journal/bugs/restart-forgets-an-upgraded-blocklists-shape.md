# A restart forgot an upgraded blocklist's shape

**Fixed.** False all-clear. A model tester found it by reading, and a test shows it.

**How it showed.** The first change of a file that 0.4.0 loaded is an error in the form of CSV, and is refused. After a restart it comes into force.

**Cause.** [The shapes that are read after an upgrade](error-replaced-an-upgraded-blocklist.md) were only in memory, and the file that told them was gone. The same held for a file that changed while the peer was down.

**Fix.** They are stored under a bookmark of their own, since withdrawals go by the batch that has the list's. If a file changed before they were read, its former size, which 0.4.0 did store, gives an estimate.

**Test.** `BlocklistsTest.aFileThatWasRefusedAfterAnUpgradeStaysOutAfterARestart`, `soDoesOneThatChangedWhileThePeerWasUpgraded` and `aClosingLineThatWasLearnedAfterAnUpgradeIsMissedAfterARestart`.

**Cost.** One batch without rows after the upgrade, and the files are no longer read at each start. A list with words or columns that truly shrinks to four entries or fewer during the upgrade's stop is refused, until it has only addresses or grows.
