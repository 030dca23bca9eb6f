# Two numberings and one lost datagram stalled all of an exporter's flows

**Fixed.** Lost data, with a gap. An independent model tester of the fixes found it. [The fix for two numberings](two-numberings-taken-for-reboots.md) had left it, and it was never released.

**How it showed.** A version 9 exporter sent 31826, 31664 and 31828. None of 100 flows was stored before the next template, and a restart of the collector lost them.
Three numberings, or two that crossed, did the same without any loss.

**Cause.** `Runs` remembered one other place, and returned to a near one only with the very next number. Otherwise it forgot that place.

**Fix.** `Runs` keeps up to 16 places for each port, and saves them. A message of version 9 goes on from the nearest place below it that has its boot time.
If that is from before a restart, the restart was none. A place that a lost or overtaken message may have left takes only the very next number.

**Test.** In `RebootsTest`, `numberingsThatTakeTurnsAtRandomNeedNoFreshTemplate` and `aRestartProvesToBeNoneAfterTheCollectorsOwn`.
`aRestartedProcessDoesNotGoOnFromLostOrOvertakenMessages` guards the other side.

**Cost.** Each message is compared with those places. A process that restarts on a device that stays up, and loses messages just as it passes its old number,
sends the same headers as two numberings. Templates that it has not announced anew by then are trusted again. IPFIX has no boot time, and [needed another fix](close-ipfix-numberings-looked-like-restarts.md).
