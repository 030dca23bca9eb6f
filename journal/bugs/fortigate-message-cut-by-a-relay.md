# A FortiGate's message that a relay had cut was stored as whole

**Partly fixed.** Wrong answer. It was suspected by an independent tester of the connectors, and shown by the author of the fix.

**How it showed.** A message that ended in `sentbyte=1`, for `sentbyte=1234`, gave a flow of one byte and no reply.

**Cause.** Only a last line without its newline was checked. A relay that cuts a long message passes it on as a whole datagram or line.

**Fix.** A message of 900 characters or more is `truncated`, however it arrives, if it ends among its counters, inside its policy's name, or in `policyid`.
At first a shorter session that lacked its last counter was refused too. That brought back the symptom of S2 in the review of f9e5d496, whose script showed it (`aShortSessionOfAFortiGateMayLackItsLastCounters`).

**What cannot be told.** A shorter message that ends in those fields is a valid one, and is stored. Relays cut at 1,024 bytes or later by
default.

**Test.** `LineParsersTest.aFortiGatesMessageThatARelayHasCutGivesNoFalseCounts`, which fails without the fix.

**Cost.** Reasoned: a whole message of that length that ends in one of those two fields is reported and not stored.

**A further fix.** A message of any length that ends inside its policy's quoted name, or inside the name of a further counter, is `truncated`. One of
400 characters or more that ends in a number which is read is stored, and counted as `ambiguous`, if earlier messages went on after that number and none
was much longer. `LineParsersTest.aShortMessageOfAFortiGateThatIsPlainlyCutGivesNoRow` and `aFortiGatesMessageThatEndsInANumberAtARelaysLimitIsReported`
fail without it. The cost is reasoned: one more search of each message, until one of 900 characters has come, and a false count for a whole message that
is among the longest and yet ends early.

**Still open.** If a relay cuts a FortiGate's message at under 900 characters, inside a counter or its policy's number, the shortened value
is stored. It is counted as `ambiguous` only if it has 400 characters or more, and the earlier messages of its source show such a limit.

`LineParsersTest.aShortMessageOfAFortiGateThatIsCutInsideItsPolicyGivesNoRow` shows it. A message that is cut from `policyid=12` to `policyid=1`
is, byte for byte, a whole one of policy 1, which must be stored.

**Attempt to break it**, by an independent tester, on eaffaa10. A long message was cut at every place among its counters, and no false count was stored. A short
message that ends after its two byte counters, without packet counters, is now reported and not stored.

**Another attempt**, by an independent tester, on 29cbc3e3. Sessions with seven endings, three lengths and both separators were followed, sent by UDP and
imported. All those under 900 characters gave the same bytes as at 04c164d5. Longer ones that end among their counters were refused and reported as truncated,
as documented.
