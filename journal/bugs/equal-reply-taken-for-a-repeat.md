# A reply of its request's size was taken for a repeat, and a smaller one was dropped

**Fixed.** Lost data. It was left by [the fix for standard flow elements](standard-flow-elements-were-passed-over.md).

**How it showed.** A ping through nProbe or a Meraki never gave a row for its reply. In IPFIX, neither did any reply that was smaller than its
request, until the template had shown a larger one, and each restart of the peer forgot that. Nothing was reported.

**Cause.** Elements 23 and 24 have three meanings: the reply (nProbe, Meraki), a repeat of 1 and 2 (FortiGate), and what is left of the same flow after the device (IANA).

**Fix.** `Replies` remembers each template that has shown a reply, by its exporter and layout, and that is saved with the templates. From then on
equal counts are replies too. Before that, a smaller count in IPFIX is held as `possible_reply`, and is released by the first larger one. Its request is true
in either meaning, so it is stored at once.

A later record also settles the equal counts before it. An import reads each file ahead for one. A collector sets such replies aside, and stores them when it comes. They are not held, since a FortiGate's would stay in every manifest. Doing that in an import too
was rejected: the replies would belong to the record that proves them, and overlapping captures would store them twice.

**The limit.** If no such record comes in the same file, or within a collector's bound, a record with equal counts has two histories:

1. nProbe sees a ping of 84 bytes, and its reply of 84.
2. A FortiGate sees a ping of 84 bytes and no reply, and repeats its count.

The datagrams can be the same, byte for byte. No record can prove the second history, so to hold these would hold a copy of all of a FortiGate's flows for good,
and crowd out every other held record. So it is one row. Likewise, in IPFIX, a record with nothing in 1 is either a lone reply, or a flow that the device only saw
leave. Before the template has shown a reply it is stored as the second, with its bytes in the record's own direction.

**Cost.** Nothing can prove IANA's meaning either, so such a device's lower counts stay held until the operator drops them.
A flow that the operator stores from `missing_options` lacks a reply that was only possible.

**Test.** In `ElementsTest`, `inIpfixALoneReplyBeforeAnyOtherIsTakenForAFlowThatLeft` pins the limit.
`inIpfixASmallerReplyIsHeldUntilMoreLeavesThanCame` and `aTemplateThatHasShownAReplyGivesEqualOnesTooAlsoAfterARestart` show the fix, with
`aCollectorAddsEarlierEqualRepliesOnceTheirTemplateShowsAnother` and `OverlappingImportsTest.anEqualReplyIsStoredOnceIfALaterRecordShowsThatItsTemplateHasReplies`.

## Dropped replies left no gap, and a tunnel invented replies

An independent model reviewer of the known limits found both, at 6c7137c4.

**How it showed.** Of 3,001 replies, 1,001 were stored, with no gap even after the proof had come. And one IPFIX flow that grew by a tunnel's header gave all later ones a reply.

**Fix.** The time of a template's first equal counts is saved. If any of them were not kept, the proof makes a gap from then on.
In IPFIX, proof now takes more than encapsulation can add: over 322 bytes for each packet, which is Geneve's most, or over twice the packets. Less is held as `possible_reply`. What 0.2.0 took for proof in IPFIX must be shown again.

**Test.** `LookAlikesTest.oneFlowThatGrewInATunnelGivesNoOtherAReply`, and in `ElementsTest`, `equalRepliesThatFoundNoRoomAreAGapOnceTheyProveToBeReplies`.

## A restart lost the waiting replies, and a withdrawal missed them

**Cause.** A collector kept 1,000 for each template, in memory.

**Fix.** They now wait in the store, in `SetAside`, in the batch of their requests. No snapshot counts them, so a FortiGate still has nothing held.
Withdrawals, erasures and retention reach them. A template keeps up to 20,000, and fewer as a collector nears 200,000 in all.
In IPFIX, further packets are now proof only if fragments of 512 bytes cannot explain them.

**Test.** `ElementsTest.anEqualReplyOutlastsARestart` and `aJumboPacketThatLeavesInFragmentsIsNoReply`. In `NetflowCollectorTest`, `equalRepliesOutlastACrashUnseenButNoErasure` and `aWithdrawnFlowGetsNoReplyLater`.

**Cost.** One more table. A FortiGate's first 20,000 records of each template lie in it until retention passes them.

**What remained at first.** Equal replies beyond that bound are lost, with a gap, so `ElementsTest.anEqualReplyIsStoredHoweverManyComeBeforeTheProof` was expected to fail. Any differing counts in version 9 still pass for proof.
A setting could replace the inference, and has not been built. Until it was set, nProbe and Meraki would lose every reply, and a FortiGate would put a gap in every answer.

**Attempt to break it**, by an independent model tester of the fixes. Under load, a batch could end between a request and its reply, so a withdrawal missed replies, or took those of kept requests.
`RowQueue` now takes whole datagrams, and with equal replies it takes all waiting rows, up to 200,000. `NetflowCollectorTest.equalRepliesShareTheirRequestsBatchInABusyQueue`.

**Removing the bound was tried, and is worse.** The expected failure then passed. But 300,000 flows with repeated counts, as a FortiGate sends them, grew the store by 19.2 MB, where as many without them took 3.0 MB.
Every such site would fill its disk several times as fast, for replies that can never be proved.

## The last fix

Now [the operator states what an exporter does not](../exporter-settings.md), with `out_counters`. Without it, equal replies are held in the open, are a gap at once beyond the bound, and stop an import.
In `ElementsTest`: `anEqualReplyIsStoredHoweverManyComeBeforeTheProof`, `equalRepliesThatFindNoRoomAreAGapAtOnce` and `theSettingForOutCountersDecidesAndSettlesWhatIsHeld`.
