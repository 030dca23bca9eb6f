# Suspected losses of flows

Independent model testers of 0.2.0 left these suspicions unsettled. A model developer followed each up.

| suspicion | verdict | evidence |
| --- | --- | --- |
| About 30 more packets were stored from pmacct than its capture's 6,000 | Not reproduced | A separate parser counted 6,000 packets in the version 9 datagrams of Debian's `pmacctd`, and a peer stored 6,000. It also stored 6,000 from softflowd, by version 9 and by IPFIX. The capture was a new one, and pmacct's IPFIX and sFlow were not run |
| A NAT session's creation and deletion are two flows | [Fixed](bugs/nat-session-counted-twice.md) | `ElementsTest.aNatSessionCountsOnce` |
| After the upgrade, importing a grown file of NAT events doubles or drops rows | Neither, but it held the old sessions. [Fixed](bugs/nat-session-counted-twice.md) | A peer of 0.2.0 imported 10 sessions, and after its upgrade the same file with 20 and 30 |
| A raw file of Cisco ACI's zero-filled messages is refused | [Fixed](bugs/zero-filled-messages-ended-a-raw-file.md) | See that file |
| A collector later stores the replies of erased or withdrawn flows | True of withdrawals, by the code. [Fixed](bugs/equal-reply-taken-for-a-repeat.md) | In `NetflowCollectorTest`, `aWithdrawnFlowGetsNoReplyLater` and `equalRepliesOutlastACrashUnseenButNoErasure` |
| A total that was open at the upgrade brings erased bytes back | [Fixed](bugs/erased-total-came-back-after-the-upgrade.md) | See that file |
| The totals of state format 3 are adopted again after a crash | No wrong value | Adopting stores no row, and the first save after an exporter's next message drops them. `NetflowCollectorTest.totalsThatWereOpenAtTheUpgradeAreNotCountedAgain` now checks that |
| Two numberings on one port give a false `lost_datagrams` | True. [Fixed](bugs/two-numberings-gave-false-losses.md) | `SequenceNumbersTest.twoNumberingsOfOnePortLackOnlyWhatEachHasLost` |

One is new, and comes only from reading the code. [Sampled pseudowires](bugs/pseudowires-gave-invented-addresses.md) that 0.2.0 stored are now skipped too,
so a second import of such a capture may hold the records after them as repeats.
