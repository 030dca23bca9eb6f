# A new token, or another order of members, doubled resent records

**Fixed.** Wrong answer. A model tester found it, at 4152a8b68.

**How it showed.** A shipper's token was replaced, and it sent its last batch again: 200 rows for 100 lines. A restarted shipper that wrote its JSON members in another order did the same.

**Cause.** Records were known by the hash of their text, and only among their own token's.

**Fix.** Records with a time are indexed for all tokens of their format and idempotency key. A JSON record also has a hash of its members that no order changes, and that leaves out Beats' `ephemeral_id`. A hash of its rows was not used: two events that differ only in a field that is not read would be held.

**Test.** `ShipmentTest.aRepeatIsHeldUnderAnotherToken` and `aRepeatIsKnownByItsMembersInAnyOrder`.

**Cost.** Eight more bytes for each JSON record, and a second look-up for each batch. What was shipped before the upgrade is known only by its text and its token.

**Attempt to break it.** A model tester shipped plain, wrapped and JSON lines to the real 0.4.0, and sent them again after the upgrade, whole and in part. None was doubled.
