# A few damaged lines are, byte for byte, sound ones

**Fixed.** Wrong answer. It is what remains once [lines in doubt are held](../lines-in-doubt.md).

| one history | the other | Muster takes |
| --- | --- | --- |
| A relay forwards two lines of a host | That host's log is cut twice after its name, and goes on each time | the first, so both lines get the earlier header's time |
| A FortiGate logs a short session that ends in `rcvdpkt=1` | A relay cuts `rcvdpkt=12` below 900 characters, and has cut no other message yet | the first |
| A file in local time is rotated in the first of the two equal hours, and loses its time of change | It is silent for over an hour, and its last lines are of the second | the first; and the reverse at a file's start |
| An ASA's interface `t` sees `2001:2001:db8::1` | Its interface `t:2001` sees `2001:db8::1` | the first |

Holding any of these would hold ordinary logs. The batch can be withdrawn.

Two wider cases were once listed here, and are now held. One is an imported log that has lines before and after that hour and never steps back, and so was
silent for an hour either way. The other is an ASA's `t:db:2001:db8::1`, whose first reading is an address that no one has been assigned.

A session that ends in `sentpkt` lacks the counter that follows it, and is now [held until a longer one comes](cut-last-value-stored-as-whole.md): `LineParsersTest.butItIsHeldUntilALongerOneComes`. An independent model tester of the fixes found nothing against that.
The same was tried for `rcvdpkt`, and not kept. That is the last counter of a whole session, and such sessions stayed out of answers while they were of one length.
A setting for the first row was not built, since a site with a relay would still have both histories.

**Test.** `LineParsersTest.aHeaderThatARelayHasKeptIsNoCut` and `aWholeSessionOfAFortiGateMayEndInItsLastCounter`, a line of `parses`, and
`RepeatedHourTest.aCopiedLogsLineIsPlacedOrHeld` pin the first histories.
`LineParsersTest.aShortSessionThatIsCutInsideItsLastCounterIsNotStored` demands the second of one, and was expected to fail. No rule can pass both, since their bytes are the same.

## The last fix

[Such text is now held](../text-with-two-meanings.md) if it is a FortiGate's line that ends in a counter, and both of those tests pass. Damage that gives another sound line is a limit of any reader, which [the security model](../../docs/security.md) states.
