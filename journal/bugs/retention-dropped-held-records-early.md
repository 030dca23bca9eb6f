# Retention dropped held records that had not expired

**Fixed.** Lost data, with no gap. An independent model tester found it at 4152a8b68.

**How it showed.** A firewall's clock was nine days behind. Its 20 lines were held, and within the hour they and their gap were gone. A held entry of the blocklist in force went the same way, and a join then gave an all-clear.

**Cause.** Retention went by the very date that a record was held for, and treated a list like a log.

**Fix.** A record whose time is unknown stays until it has been held for the retention's age. A list's entry stays until the list is replaced.

**Test.** `RemarksTest.retentionSparesAListsHeldEntryAndARecordWhoseDateIsInDoubt`.

**Cost.** None.
