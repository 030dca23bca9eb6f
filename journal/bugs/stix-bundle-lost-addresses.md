# A STIX bundle lost addresses without a note

**Fixed.** Wrong answer. Independent model testers of the clients, and of public feeds, each found a part, at 6c7137c4.

**How it showed.** A sweep found nothing for STIX 2.0's addresses inside `observed-data`, nor for MISP's `domain-name:resolves_to_refs[*].value`. A revoked indicator was kept if the bundle also had its earlier version.

**Cause.** The reader knew four paths and only top-level objects, read each version by itself, and spoke only of indicators that gave no address at all.

**Fix.** It reads nested objects, the `value` of any path, and only each ID's latest version. Any other text that mentions an address is named in a note, as for plain lists.
Taking every compared string was the first plan, but `software:version = '1.2.3.4'` would then be an indicator.

**Test.** `StixIndicatorsTest.everyAssertedAddressIsTakenOrNamed`, and `onlyAnIndicatorsLatestVersionCounts`.

**Cost.** Such a bundle now gives another list, so `muster verify --table` of an older answer needs the older command.
